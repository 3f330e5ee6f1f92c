package dev.tidemark.flink.internals;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.flink.api.common.serialization.SerializerConfigImpl;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.tuple.Tuple1;
import org.apache.flink.api.java.tuple.Tuple3;
import org.junit.jupiter.api.Test;

/** Flink's own serializer is the model. */
public class CopiersTest {
  public static class Base {
    public long inherited;
  }

  public static class Everything extends Base {
    public boolean flag;
    public byte tiny;
    public char letter;
    public short small;
    public int whole;
    public float single;
    public double real;
    public String text = "from the constructor";
    public long[] numbers;
    public Base nested;
    public transient int unsaved = 7;
  }

  public static class Special extends Everything {
    public int extra;
  }

  public record Pair(long left, long[] right) {}

  @Test
  void whenFieldsAreOfEveryWidth_theCopyIsFlinksAndSharesNothingMutable() {
    Everything from = filled(new Everything());

    Everything copy = copiedLikeFlink(Everything.class, from);

    assertThat(copy.real).isEqualTo(Math.PI);
    assertThat(copy.numbers).isNotSameAs(from.numbers);
    assertThat(copy.nested).isNotSameAs(from.nested);
  }

  @Test
  void whenAFieldIsTransientOrNull_theConstructorsValueStaysOnlyInTheFirst() {
    Everything from = filled(new Everything());
    from.text = null;

    Everything copy = copiedLikeFlink(Everything.class, from);

    assertThat(copy.unsaved).isEqualTo(7);
    assertThat(copy.text).isNull();
  }

  @Test
  void whenTheValueIsASubclassARecordOrNull_itIsLeftToFlink() {
    Special special = filled(new Special());
    special.extra = 3;

    assertThat(copiedLikeFlink(Everything.class, special)).isInstanceOf(Special.class);
    assertThat(copiedLikeFlink(Pair.class, new Pair(1, new long[] {2})).right()).containsExactly(2);
    assertThat(Copiers.of(serializer(Everything.class)).copy(null)).isNull();
  }

  @Test
  void whenTuplesListsAndPojosAreNested_eachLevelIsCopiedAsByFlink() {
    TypeInformation<Tuple3<String, List<Everything>, Tuple1<long[]>>> type =
        Types.TUPLE(
            Types.STRING,
            Types.LIST(Types.POJO(Everything.class)),
            Types.TUPLE(Types.PRIMITIVE_ARRAY(Types.LONG)));
    var serializer = type.createSerializer(new SerializerConfigImpl());
    Everything element = filled(new Everything());
    Tuple3<String, List<Everything>, Tuple1<long[]>> from =
        Tuple3.of("key", List.of(element), Tuple1.of(new long[] {3}));
    var flinks = serializer.copy(from);

    Object copy = Copiers.of(serializer).copy(from);
    element.numbers[0]++;
    from.f2.f0[0]++;

    assertThat(copy).usingRecursiveComparison().withStrictTypeChecking().isEqualTo(flinks);
  }

  @Test
  void whenATupleHoldsAnotherTypeThanItDeclares_theCopyThrowsAsFlinksDoes() {
    var serializer = Types.TUPLE(Types.LONG).createSerializer(new SerializerConfigImpl());

    assertThatThrownBy(() -> serializer.copy(Tuple1.of(1))).isInstanceOf(ClassCastException.class);
    assertThatThrownBy(() -> Copiers.of(serializer).copy(Tuple1.of(1)))
        .isInstanceOf(ClassCastException.class);
  }

  @Test
  void whenATupleHoldsNull_itsFieldsSerializerDecides() {
    var texts = Types.TUPLE(Types.STRING).createSerializer(new SerializerConfigImpl());
    var lists = Types.TUPLE(Types.LIST(Types.LONG)).createSerializer(new SerializerConfigImpl());

    assertThat(Copiers.of(texts).copy(new Tuple1<>())).isEqualTo(texts.copy(new Tuple1<>()));
    assertThatThrownBy(() -> lists.copy(new Tuple1<>())).isInstanceOf(NullPointerException.class);
    assertThatThrownBy(() -> Copiers.of(lists).copy(new Tuple1<>()))
        .isInstanceOf(NullPointerException.class);
  }

  @Test
  void whenAMapIsCopied_itHasFlinksOrderAndValuesOfItsOwn() {
    var serializer =
        Types.MAP(Types.INT, Types.POJO(Base.class)).createSerializer(new SerializerConfigImpl());
    Map<Integer, Base> from = new LinkedHashMap<>();
    for (int key = 0; key < 40; key++) {
      from.put(key * 37, new Base());
      Map<?, ?> copy = (Map<?, ?>) Objects.requireNonNull(Copiers.of(serializer).copy(from));

      assertThat(List.copyOf(copy.keySet())).isEqualTo(List.copyOf(serializer.copy(from).keySet()));
      assertThat(copy.get(0)).isInstanceOf(Base.class).isNotSameAs(from.get(0));
    }
  }

  @Test
  void aClassIsCompiledOnce() {
    assertThat(Copiers.of(serializer(Everything.class)))
        .hasSameClassAs(Copiers.of(serializer(Everything.class)));
  }

  private static <T extends Everything> T filled(T value) {
    value.inherited = Long.MIN_VALUE + 1;
    value.flag = true;
    value.tiny = -2;
    value.letter = '\uffef';
    value.small = -300;
    value.whole = -70_000;
    value.single = -1.5f;
    value.real = Math.PI;
    value.text = "set";
    value.numbers = new long[] {1, 2};
    value.nested = new Base();
    value.unsaved = 8;
    return value;
  }

  private static <T> T copiedLikeFlink(Class<T> type, T from) {
    Object copy = Copiers.of(serializer(type)).copy(from);
    assertThat(copy)
        .isNotSameAs(from)
        .usingRecursiveComparison()
        .isEqualTo(serializer(type).copy(from));
    return type.cast(copy);
  }

  @SuppressWarnings("unchecked")
  private static TypeSerializer<Object> serializer(Class<?> type) {
    return (TypeSerializer<Object>)
        TypeInformation.of(type).createSerializer(new SerializerConfigImpl());
  }
}
