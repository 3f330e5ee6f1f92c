package dev.tidemark.spec.protobuf;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a message's descriptors in the schema that describes it, so that the library can read its
 * opaque fields. Only the types that it uses are kept, so that no other is part of a contract.
 */
public final class KeptDescriptors {
  private static final String FILES = "descriptors";
  private static final String MESSAGE = "message";

  /** The full names of the outermost types that are used. */
  private final Set<String> used = new HashSet<>();

  private final Set<String> seenFiles = new HashSet<>();
  private final Map<String, FileDescriptorProto> kept = new LinkedHashMap<>();

  private KeptDescriptors() {}

  static void add(Schema described, Descriptor message) {
    KeptDescriptors all = new KeptDescriptors();
    all.use(message);
    all.keep(message.getFile());
    byte[] files =
        FileDescriptorSet.newBuilder().addAllFile(all.kept.values()).build().toByteArray();
    described.addProp(FILES, Base64.getEncoder().encodeToString(files));
    described.addProp(MESSAGE, message.getFullName());
  }

  /** Empty if the message has no opaque field, or a release before 0.6.0 described it. */
  public static Optional<Descriptor> in(Schema described) {
    return Optional.ofNullable(described.getProp(FILES))
        .map(files -> new DescriptorSet(Base64.getDecoder().decode(files)))
        .map(set -> set.message(described.getProp(MESSAGE)));
  }

  private void use(Descriptor message) {
    @Nullable Descriptor outer = message.getContainingType();
    if (outer != null) {
      use(outer);
    } else if (used.add(message.getFullName())) {
      useTypesIn(message);
    }
  }

  private void useTypesIn(Descriptor message) {
    message.getNestedTypes().forEach(this::useTypesIn);
    for (FieldDescriptor field : message.getFields()) {
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        use(field.getMessageType());
      } else if (field.getJavaType() == FieldDescriptor.JavaType.ENUM) {
        @Nullable Descriptor outer = field.getEnumType().getContainingType();
        used.add(field.getEnumType().getFullName());
        if (outer != null) {
          use(outer);
        }
      }
    }
  }

  /** Each kept file imports all before it, which saves following public imports. */
  private void keep(FileDescriptor file) {
    if (!seenFiles.add(file.getName())) {
      return;
    }
    file.getDependencies().forEach(this::keep);
    FileDescriptorProto whole = file.toProto();
    FileDescriptorProto.Builder part =
        FileDescriptorProto.newBuilder()
            .setName(String.valueOf(kept.size()))
            .setPackage(whole.getPackage())
            .setSyntax(whole.getSyntax())
            .addAllDependency(kept.keySet());
    if (whole.hasEdition()) {
      part.setEdition(whole.getEdition());
      part.getOptionsBuilder().setFeatures(whole.getOptions().getFeatures());
    }
    file.getMessageTypes().stream()
        .filter(type -> used.contains(type.getFullName()))
        .forEach(type -> part.addMessageType(withoutExtensions(type.toProto())));
    file.getEnumTypes().stream()
        .filter(type -> used.contains(type.getFullName()))
        .forEach(type -> part.addEnumType(type.toProto()));
    if (part.getMessageTypeCount() + part.getEnumTypeCount() > 0) {
      kept.put(part.getName(), part.build());
    }
  }

  private static DescriptorProto withoutExtensions(DescriptorProto type) {
    return type.toBuilder()
        .clearExtension()
        .clearNestedType()
        .addAllNestedType(
            type.getNestedTypeList().stream().map(KeptDescriptors::withoutExtensions).toList())
        .build();
  }
}
