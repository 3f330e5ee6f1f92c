package dev.tidemark.determinism.hooks;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SplitCodeTest {
  private final AtomicLong names = new AtomicLong();
  private int splits;

  String split(String code, int mostLength, int mostMembers) {
    splits++;
    return code + mostLength + mostMembers + names.getAndAdd(3);
  }

  @Test
  void aKnownAnswerMovesTheCounterOfNamesAsTheWorkWould() throws Throwable {
    MethodType type = MethodType.methodType(String.class, String.class, int.class, int.class);
    MethodHandle split = MethodHandles.lookup().bind(this, "split", type);

    assertThat(SplitCode.of("long", 1, 2, split, names)).isEqualTo("long120");
    assertThat(SplitCode.of("long", 1, 2, split, names)).isEqualTo("long123");
    names.set(0);
    assertThat(SplitCode.of("long", 1, 2, split, names)).isEqualTo("long120");
    assertThat(names).hasValue(3);
    assertThat(SplitCode.of("long", 1, 5, split, names)).isEqualTo("long153");
    assertThat(splits).isEqualTo(3);
  }
}
