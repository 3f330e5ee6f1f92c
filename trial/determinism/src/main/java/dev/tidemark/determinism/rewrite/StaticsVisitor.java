package dev.tidemark.determinism.rewrite;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.FieldVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Makes a class resettable. A class that is reset keeps no real initialiser, so its first trial
 * takes the same path as every later one. An interface's state moves to its companion class.
 */
final class StaticsVisitor extends ClassVisitor {
  /** Set for a library's class whose locked methods need a clock that never goes back. */
  boolean readsTheClock;

  private final String className;

  /** Null unless the class is reset. */
  private final @Nullable Shape shape;

  private final Plans plans;
  private final Origin origin;
  private final ClassVisitor companion;
  private @Nullable StateHolder holder;
  private int classVersion;
  private boolean hasFrames;
  private boolean takesStaticMethods;

  StaticsVisitor(
      ClassVisitor next, ClassVisitor companion, String className, Plans plans, Origin origin) {
    super(Opcodes.ASM9, next);
    this.companion = companion;
    this.className = className;
    this.plans = plans;
    this.origin = origin;
    shape = origin != Origin.GENERATED && plans.isReset(className) ? plans.shape(className) : null;
  }

  private boolean hasCompanion() {
    return shape != null && shape.isInterface();
  }

  @Override
  public void visit(
      int version, int access, String name, String signature, String parent, String[] interfaces) {
    // Class literals need Java 5's format, which is otherwise the same as earlier ones.
    int raised = (version & 0xFFFF) < Opcodes.V1_5 ? Opcodes.V1_5 : version;
    classVersion = version;
    hasFrames = (version & 0xFFFF) >= Opcodes.V1_6;
    takesStaticMethods = (version & 0xFFFF) >= Opcodes.V1_8;
    super.visit(raised, access, name, signature, parent, interfaces);
    if (shape == null) {
      return;
    }

    if (hasCompanion()) {
      int flags = Opcodes.ACC_PUBLIC | Opcodes.ACC_SUPER | Opcodes.ACC_SYNTHETIC;
      companion.visit(raised, flags, shape.holder(), null, "java/lang/Object", null);
    }
    holder = new StateHolder(hasCompanion() ? companion : cv, shape, plans, hasFrames);
  }

  @Override
  public FieldVisitor visitField(
      int access, String name, String descriptor, String signature, Object value) {
    int kept = access;
    if (shape != null && (access & Opcodes.ACC_STATIC) != 0 && shape.hasState(name)) {
      if (hasCompanion()) {
        companion.visitField(StateHolder.SHOWN, name, descriptor, null, null).visitEnd();
      } else {
        kept &= ~Opcodes.ACC_FINAL;
      }
    }
    return super.visitField(kept, name, descriptor, signature, value);
  }

  boolean changesWhateverItsCode(int access, String name) {
    return name.equals("finalize") || guardOnEntry(access, name) != null;
  }

  private @Nullable Shape guardOnEntry(int access, String name) {
    if ((access & Opcodes.ACC_STATIC) != 0) {
      return origin == Origin.GENERATED || name.equals("<clinit>")
          ? null
          : plans.nearestReset(className);
    }
    return name.equals("<init>") ? shape : null;
  }

  @Override
  public @Nullable MethodVisitor visitMethod(
      int access, String name, String descriptor, String signature, String[] exceptions) {
    if (name.equals("<clinit>") && holder != null) {
      MethodVisitor code =
          hasCompanion() && takesStaticMethods ? holder.beginRunIn(cv) : holder.beginRun();
      MethodVisitor guarded = new GuardInserter(code, plans, className, shape, hasFrames, origin);
      return announcingUses(guarded, access, name, descriptor);
    }
    boolean isStatic = (access & Opcodes.ACC_STATIC) != 0;
    MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
    if (origin != Origin.ENGINE
        && name.equals("finalize")
        && descriptor.equals("()V")
        && hasCode(access)
        && !isStatic) {
      // The collector would run it on another thread, at a time of its own choosing.
      next.visitCode();
      next.visitInsn(Opcodes.RETURN);
      next.visitMaxs(0, 1);
      next.visitEnd();
      return null;
    }

    MethodVisitor guarded =
        new GuardInserter(next, plans, className, guardOnEntry(access, name), hasFrames, origin);
    if (origin == Origin.JARS && !KnownLibraries.hasInternalName(className)) {
      MethodVisitor watched = new CallCounter(new ClockReads(guarded), CallCounter.OWN);
      guarded = new SharedCode(watched, className, classVersion, access, name, descriptor);
    } else if (readsTheClock) {
      guarded = new SharedCode(guarded, className, classVersion, access, name, descriptor);
    }
    return announcingUses(guarded, access, name, descriptor);
  }

  private MethodVisitor announcingUses(
      MethodVisitor next, int access, String name, String descriptor) {
    if (origin == Origin.ENGINE || !plans.isOwn(className)) {
      return next;
    }
    // The classes that the JDK generates for the job's method references make calls too.
    MethodVisitor calls = new ReceiverAnnouncer(next, plans, access, name, descriptor);
    return origin == Origin.JARS
        ? new UseAnnouncer(calls, plans, className, access, name, descriptor)
        : calls;
  }

  private static boolean hasCode(int access) {
    return (access & (Opcodes.ACC_ABSTRACT | Opcodes.ACC_NATIVE)) == 0;
  }

  @Override
  public void visitEnd() {
    if (holder != null) {
      holder.finish();
    }

    super.visitEnd();
  }
}
