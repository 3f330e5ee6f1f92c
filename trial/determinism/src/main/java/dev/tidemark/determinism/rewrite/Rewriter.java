package dev.tidemark.determinism.rewrite;

import dev.tidemark.determinism.runtime.Control;
import java.util.BitSet;
import java.util.function.BiPredicate;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.SerialVersionUIDAdder;

/** Rewrites one class file, in a single pass that keeps its stack frames and line numbers. */
public final class Rewriter {
  /**
   * A pipeline's class, ready to define.
   *
   * @param companion the class that holds an interface's state, or no bytes
   * @param spoils whether it has state that only a new loader can lose
   */
  public record Result(byte[] classFile, byte[] companion, boolean spoils) {}

  private static final byte[] NONE = {};

  private Rewriter() {}

  /** For a long-lived class, whose static fields are left alone unless the plans reset them. */
  public static byte[] trusted(byte[] compiled, Plans plans) {
    String name = new ClassReader(compiled).getClassName();
    byte[] classFile = RepeatedLookUps.spared(NativeLoaders.withUniqueNames(compiled));
    if (Control.isPatched() && EngineLibraries.has(name) && plans.isCollection(name)) {
      classFile = CollectionHashVisitor.rewrite(new ClassReader(classFile));
    }
    if (name.equals(SqlParserVisitor.CLASS)) {
      classFile = SqlParserVisitor.rewrite(new ClassReader(classFile));
    } else if (name.equals(CodeSplitterVisitor.CLASS)) {
      classFile = CodeSplitterVisitor.rewrite(new ClassReader(classFile));
    } else if (name.equals(BucketResetVisitor.CLASS)) {
      classFile = BucketResetVisitor.rewrite(new ClassReader(classFile));
    }
    ClassReader reader = new ClassReader(classFile);
    if (Control.isPatched() && reader.getClassName().equals(KeyGroupsVisitor.CLASS)) {
      return KeyGroupsVisitor.rewrite(reader);
    }
    Redirects redirects =
        EngineLibraries.seesTheJobsMachine(name) ? Redirects.PIPELINE : Redirects.TRUSTED;
    BitSet selected = MethodFilter.select(classFile, reader, redirects, plans);
    if (selected.isEmpty() && plans.nearestReset(name) == null) {
      return classFile;
    }

    ClassWriter writer = new ClassWriter(reader, 0);
    ClassVisitor calls = new CallsVisitor(writer, reader, redirects);
    StaticsVisitor statics = new StaticsVisitor(calls, calls, name, plans, Origin.ENGINE);
    reader.accept(new Selective(statics, writer, selected, statics::changesWhateverItsCode), 0);
    return writer.toByteArray();
  }

  public static Result pipeline(byte[] compiled, Plans plans) {
    byte[] classFile =
        RepeatedLookUps.spared(HikariHandOff.queued(NewerClasses.loadable(compiled)));
    ClassReader reader = new ClassReader(classFile);
    if (Plans.isLogging(reader.getClassName().replace('/', '.'))) {
      return new Result(trusted(classFile, plans), NONE, false);
    }
    Shape shape = plans.remember(reader.getClassName(), classFile);
    if (Control.isPatched() && plans.isCollection(shape.name())) {
      classFile = CollectionHashVisitor.rewrite(reader);
      reader = new ClassReader(classFile);
    }
    BitSet selected = MethodFilter.select(classFile, reader, Redirects.PIPELINE, plans);
    boolean readsTheClock = ClockReads.areInLibraryClass(reader);
    if (readsTheClock) {
      MethodCode.allIn(reader).forEach(method -> selected.set(method.position()));
    }
    if (selected.isEmpty() && plans.nearestReset(shape.name()) == null && !shape.finalizes()) {
      return new Result(classFile, NONE, plans.spoils(shape));
    }
    ClassWriter writer = new ClassWriter(reader, 0);
    ClassWriter companion = new ClassWriter(0);
    StaticsVisitor statics =
        new StaticsVisitor(
            new CallsVisitor(writer, reader, Redirects.PIPELINE),
            new CallsVisitor(companion, reader, Redirects.PIPELINE),
            shape.name(),
            plans,
            Origin.JARS);
    statics.readsTheClock = readsTheClock;
    reader.accept(new Selective(statics, writer, selected, statics::changesWhateverItsCode), 0);
    boolean hasCompanion = shape.isInterface() && plans.isReset(shape);
    return new Result(
        writer.toByteArray(), hasCompanion ? companion.toByteArray() : NONE, plans.spoils(shape));
  }

  /** For a class that the pipeline defines as it runs, whose static fields die with it. */
  public static byte[] generated(byte[] classFile, Plans plans) {
    ClassReader reader = new ClassReader(classFile);
    if (Plans.isLogging(reader.getClassName().replace('/', '.'))) {
      return classFile;
    }
    BitSet selected = MethodFilter.select(classFile, reader, Redirects.PIPELINE, plans);
    Shape shape = ShapeReader.read(classFile);
    if (selected.isEmpty() && !shape.finalizes()) {
      return classFile;
    }
    ClassWriter writer = new ClassWriter(reader, 0);
    ClassVisitor calls = new CallsVisitor(writer, reader, Redirects.PIPELINE, false);
    StaticsVisitor statics =
        new StaticsVisitor(calls, calls, shape.name(), plans, Origin.GENERATED);
    reader.accept(new Selective(statics, writer, selected, statics::changesWhateverItsCode), 0);
    return writer.toByteArray();
  }

  /** The default {@code serialVersionUID} of a class, from its file as it was compiled. */
  public static long serialVersion(byte[] classFile) {
    long[] version = new long[1];
    new ClassReader(classFile)
        .accept(
            new SerialVersionUIDAdder(Opcodes.ASM9, null) {
              @Override
              protected void addSVUID(long computed) {
                version[0] = computed;
              }
            },
            ClassReader.SKIP_CODE);
    return version[0];
  }

  /** A method that is handed straight to the writer is copied without being parsed. */
  private static final class Selective extends ClassVisitor {
    private final ClassWriter writer;
    private final BitSet selected;
    private final BiPredicate<Integer, String> alsoSelected;
    private int position;

    Selective(
        ClassVisitor rewriting,
        ClassWriter writer,
        BitSet selected,
        BiPredicate<Integer, String> alsoSelected) {
      super(Opcodes.ASM9, rewriting);
      this.writer = writer;
      this.selected = selected;
      this.alsoSelected = alsoSelected;
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String name, String descriptor, String signature, String[] exceptions) {
      boolean rewrite = selected.get(position++) || alsoSelected.test(access, name);
      return (rewrite ? cv : writer).visitMethod(access, name, descriptor, signature, exceptions);
    }
  }
}
