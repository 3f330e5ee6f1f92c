package dev.tidemark.determinism.statics;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Map;
import java.util.Set;

/**
 * Where a safe object keeps what it has computed. These are the only places in it that may change
 * while tasks use it. A cache that is missing here costs a job one line in its spec, and can never
 * let a wrong job pass.
 */
final class Caches {
  /** Their objects hold nothing else, or they belong to one thread or to the JVM. */
  private static final Set<String> TYPES =
      SafeTypes.words(
          """
          java.lang.ThreadLocal java.lang.ClassValue java.lang.Thread java.lang.Module
          java.lang.Package java.lang.ref.Reference java.lang.invoke.MethodHandle
          java.lang.invoke.VarHandle
          jackson.databind.util.LRUMap jackson.databind.util.LookupCache
          jackson.databind.ser.SerializerCache jackson.databind.deser.DeserializerCache
          jackson.databind.ser.impl.ReadOnlyClassToSerializerMap
          jackson.databind.ser.impl.PropertySerializerMap jackson.core.util.RecyclerPool
          jackson.core.sym.CharsToNameCanonicalizer jackson.core.sym.ByteQuadsCanonicalizer
          jackson.core.io.SerializedString jackson.dataformat.csv.impl.LRUMap
          org.apache.flink.api.common.typeutils.TypeSerializer""");

  /** Each is a class's simple name, and one of its fields. */
  private static final Set<String> FIELDS =
      SafeTypes.words(
          """
          TimeZone.zoneId ZoneInfo.lastRule SimpleTimeZone.cache SimpleTimeZone.cacheYear
          SimpleTimeZone.cacheStart SimpleTimeZone.cacheEnd
          ObjectMapper._rootDeserializers ObjectReader._rootDeserializers
          ObjectReader._rootDeserializer ObjectReader._jsonNodeType ObjectWriter._prefetch
          DateTimeSerializerBase._reusedCustomFormat
          WstxInputFactory.mSymbols WstxInputFactory.mDTDCache
          Gson.typeTokenCache TreeTypeAdapter.delegate DefaultDateTypeAdapter.dateFormats
          JsonAdapterAnnotationTypeAdapterFactory.adapterFactoryMap
          Schema.hashCode GenericData.defaultValueCache GenericData.fastReaderBuilder
          SpecificData.classCache SpecificData.schemaTypeCache ReflectData.defaultValues
          ReflectData.encoderCache SpecificData.schemaClassCache
          GenericDatumReader.creatorResolver GenericDatumReader.fastDatumReader
          GenericDatumReader.readerCache GenericDatumReader.stringClassCache
          GenericDatumReader.stringCtorCache
          StateDescriptor.serializerAtomicReference StateDescriptor.typeSerializer""");

  /** How the rewriter names the fields in which it has a library remember its last look-up. */
  private static final String LAST_LOOK_UP = "tidemark$last";

  private static final ClassValue<Boolean> IS_CACHE = SafeTypes.subtypesOf(TYPES);

  private Caches() {}

  static boolean is(Class<?> type) {
    return IS_CACHE.get(type);
  }

  static boolean is(Field field) {
    return FIELDS.contains(Fields.nameOf(field.getDeclaringClass(), field.getName()))
        || isViewOfMap(field)
        || (field.isSynthetic() && field.getName().startsWith(LAST_LOOK_UP));
  }

  /** The JDK's maps make their views of keys, values and entries when first asked for them. */
  private static boolean isViewOfMap(Field field) {
    return Fields.isJdk(field.getDeclaringClass())
        && Map.class.isAssignableFrom(field.getDeclaringClass())
        && Collection.class.isAssignableFrom(field.getType())
        && Modifier.isTransient(field.getModifiers());
  }
}
