package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.HOOKS;
import static dev.tidemark.determinism.rewrite.Redirects.RUNTIME;

import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Applies {@link Redirects} to one method's calls and method references. */
final class CallRewriter extends MethodVisitor {
  static final String SWITCHES = "java/lang/runtime/SwitchBootstraps";

  private final Redirects redirects;
  private final String className;

  CallRewriter(MethodVisitor next, Redirects redirects, String className) {
    super(Opcodes.ASM9, next);
    this.redirects = redirects;
    this.className = className;
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    Redirects.Change change = redirects.of(owner, name, descriptor);
    if (change instanceof Redirects.Replace replace) {
      if (name.equals("<init>")) {
        // new Random() becomes new Random(Dice.seedOr(System.nanoTime())).
        callStatic("java/lang/System", "nanoTime", "()J");
        callStatic(replace.owner(), replace.name(), "(J)J");
        super.visitMethodInsn(opcode, owner, name, "(J)V", false);
        return;
      } else if (opcode != Opcodes.INVOKESPECIAL) {
        boolean isStatic = opcode == Opcodes.INVOKESTATIC;
        callStatic(replace.owner(), replace.name(), asStatic(isStatic, owner, descriptor));
        return;
      }
    } else if (change instanceof Redirects.AskHash && opcode != Opcodes.INVOKESPECIAL) {
      callStatic(Redirects.ASKED_HASHES, "of", "(Ljava/lang/Object;)I");
      return;
    } else if (change instanceof Redirects.AskTime) {
      super.visitLdcInsn(className.replace('/', '.'));
      callStatic(HOOKS + "TaskManagers", "nanoTime", "(Ljava/lang/String;)J");
      return;
    } else if (change instanceof Redirects.Decline) {
      for (int left = Type.getArgumentCount(descriptor); left > 0; left--) {
        super.visitInsn(Opcodes.POP);
      }
      super.visitInsn(Opcodes.ICONST_0);
      return;
    } else if (change instanceof Redirects.Surround surround) {
      Type argument = Type.getArgumentTypes(descriptor)[0];
      super.visitInsn(Opcodes.DUP2);
      callStatic(surround.hook(), "before", Type.getMethodDescriptor(argument, argument));
      super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
      callStatic(surround.hook(), "after", asStatic(false, owner, descriptor));
      return;
    } else if (change instanceof Redirects.OnTask) {
      callStatic(RUNTIME + "Pools", "requireTaskThread", "()V");
    } else if (change instanceof Redirects.Tell tell) {
      callStatic(tell.owner(), tell.name(), "()V");
    } else if (change instanceof Redirects.Show show) {
      copyToTop(mv, 1);
      callStatic(show.owner(), show.name(), "(Ljava/lang/Object;)V");
    } else if (change instanceof Redirects.Ask ask) {
      String action = RUNTIME + "Action";
      super.visitFieldInsn(Opcodes.GETSTATIC, action, ask.action().name(), "L" + action + ";");
      callStatic(RUNTIME + "Gate", "permits", "(L" + action + ";)Z");
      super.visitInsn(Opcodes.POP);
    } else if (change instanceof Redirects.Initialise initialise) {
      copyToTop(mv, initialise.slotsAbove());
      callStatic(HOOKS + "Statics", "beforeAccess", "(Ljava/lang/Object;)V");
    } else if (change instanceof Redirects.ReadField) {
      super.visitInsn(Opcodes.SWAP);
      callStatic(HOOKS + "Statics", "readable", "(L" + owner + ";)L" + owner + ";");
      super.visitInsn(Opcodes.SWAP);
    } else if (change instanceof Redirects.Save) {
      super.visitLdcInsn(owner);
      callStatic(HOOKS + "Globals", "beforeChange", "(Ljava/lang/String;)V");
    } else if (change instanceof Redirects.Spoil spoil) {
      super.visitLdcInsn(spoil.reason());
      callStatic(HOOKS + "Statics", "spoil", "(Ljava/lang/String;)V");
    }
    super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
  }

  @Override
  public void visitInvokeDynamicInsn(
      String name, String descriptor, Handle bootstrap, Object... arguments) {
    if (redirects.asksHashes()
        && name.equals("hashCode")
        && bootstrap.getOwner().equals("java/lang/runtime/ObjectMethods")) {
      callStatic(Redirects.ASKED_HASHES, "enter", "()I");
      super.visitInsn(Opcodes.SWAP);
      super.visitInvokeDynamicInsn(name, descriptor, bootstrap, arguments);
      callStatic(Redirects.ASKED_HASHES, "exit", "(II)I");
      return;
    }
    if (bootstrap.getOwner().equals(SWITCHES)) {
      Handle own =
          new Handle(
              Opcodes.H_INVOKESTATIC,
              HOOKS + "Switches",
              bootstrap.getName(),
              bootstrap.getDesc(),
              false);
      super.visitInvokeDynamicInsn(name, descriptor, own, arguments);
      return;
    }
    Object[] redirected = arguments.clone();
    // Not altMetafactory: a serializable lambda is recognised by the name of its target. The patch
    // catches those, and all other references, in the classes that the JDK generates for them.
    if (bootstrap.getName().equals("metafactory")
        && arguments[1] instanceof Handle target
        && target.getTag() != Opcodes.H_NEWINVOKESPECIAL
        && redirects.of(target.getOwner(), target.getName(), target.getDesc())
            instanceof Redirects.Replace replace) {
      boolean isStatic = target.getTag() == Opcodes.H_INVOKESTATIC;
      // A bound receiver must have exactly the type that the static method takes.
      if (isStatic
          || descriptor.startsWith("()")
          || descriptor.contains(target.getOwner() + ";)")) {
        String hook = asStatic(isStatic, target.getOwner(), target.getDesc());
        redirected[1] =
            new Handle(Opcodes.H_INVOKESTATIC, replace.owner(), replace.name(), hook, false);
      }
    }
    super.visitInvokeDynamicInsn(name, descriptor, bootstrap, redirected);
  }

  static String asStatic(boolean isStatic, String owner, String descriptor) {
    return isStatic ? descriptor : "(L" + owner + ";" + descriptor.substring(1);
  }

  private void callStatic(String owner, String name, String descriptor) {
    super.visitMethodInsn(Opcodes.INVOKESTATIC, owner, name, descriptor, false);
  }

  /** Pushes a copy of the reference under the top slots. Three slots are an object and a long. */
  static void copyToTop(MethodVisitor code, int slotsAbove) {
    int[] shuffle =
        switch (slotsAbove) {
          case 0 -> new int[] {Opcodes.DUP};
          case 1 -> new int[] {Opcodes.DUP2, Opcodes.POP};
          case 2 -> new int[] {Opcodes.DUP2_X1, Opcodes.POP2, Opcodes.DUP_X2};
          default -> new int[] {Opcodes.DUP2_X2, Opcodes.POP2, Opcodes.DUP2_X2, Opcodes.POP};
        };
    for (int opcode : shuffle) {
      code.visitInsn(opcode);
    }
  }
}
