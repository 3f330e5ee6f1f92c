package dev.tidemark.determinism.patch;

import static dev.tidemark.determinism.patch.Code.call;
import static dev.tidemark.determinism.patch.Code.calls;
import static dev.tidemark.determinism.patch.Code.is;
import static dev.tidemark.determinism.patch.Code.local;
import static dev.tidemark.determinism.patch.Code.op;
import static dev.tidemark.determinism.patch.Code.self;

import dev.tidemark.determinism.runtime.Definitions;
import dev.tidemark.determinism.runtime.Reflected;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** The ways round rewriting at load: reflection, method handles and classes made at run time. */
final class IndirectPatch {
  private static final String LOADER = "java/lang/ClassLoader";
  private static final String LOOKUP = "java/lang/invoke/MethodHandles$Lookup";

  private IndirectPatch() {}

  static void apply(JdkClasses jdk) {
    jdk.sites("java/lang/Package", "[^<]", Code.uses("versionInfo"))
        .forEach(
            at ->
                at.before(
                    Code.of(
                        Code.self(),
                        new MethodInsnNode(
                            Opcodes.INVOKEVIRTUAL,
                            "java/lang/NamedPackage",
                            "module",
                            "()Ljava/lang/Module;"),
                        Code.call(Definitions.class, "packageIsRead"))));
    reflection(jdk);
    loaders(jdk);
    String definer = LOOKUP + "$ClassDefiner";
    jdk.sites(definer, "defineClass\\(ZL", Code.uses("bytes"))
        .forEach(
            at ->
                at.after(
                    Code.of(
                        self(),
                        new FieldInsnNode(Opcodes.GETFIELD, definer, "lookup", "L" + LOOKUP + ";"),
                        call(Definitions.class, "inLookup"))));
    for (MethodNode method : jdk.methods("java/io/ObjectStreamClass", "computeDefaultSUID")) {
      Code.returnIf(
          method,
          Code.of(local(0), call(Definitions.class, "isRewritten")),
          local(0),
          call(Definitions.class, "serialVersion"));
    }
  }

  private static void reflection(JdkClasses jdk) {
    for (MethodNode method : jdk.methods("java/lang/reflect/Method", "invoke\\(")) {
      Code.returnIf(
          method,
          Code.of(self(), call(Reflected.class, "hasStandIn")),
          self(),
          local(1),
          local(2),
          call(Reflected.class, "invoke"));
    }
    jdk.sites(LOOKUP, "(findStatic|findVirtual)\\(", is(Opcodes.ARETURN))
        .forEach(
            at -> at.before(Code.of(local(1), local(2), local(3), call(Reflected.class, "found"))));
    jdk.sites(LOOKUP, "bind\\(", is(Opcodes.ARETURN))
        .forEach(
            at -> at.before(Code.of(local(1), local(2), local(3), call(Reflected.class, "bound"))));
    jdk.sites(LOOKUP, "unreflect\\(", is(Opcodes.ARETURN))
        .forEach(at -> at.before(Code.of(local(1), call(Reflected.class, "unreflected"))));
  }

  private static void loaders(JdkClasses jdk) {
    for (MethodNode method : jdk.methods(LOADER, "loadClass\\(Ljava/lang/String;\\)")) {
      Code.returnIf(
          method,
          Code.of(self(), local(1), call(Definitions.class, "needsHook")),
          self(),
          local(1),
          call(Definitions.class, "hook"));
      Code.untilResumed(method, Code.of(self(), call(Definitions.class, "enterLoader")));
    }
    jdk.sites(LOADER, "defineClass\\(", calls("isDirect"))
        .forEach(at -> at.after(Code.of(self(), call(Definitions.class, "staysDirect"))));
    for (MethodNode method : jdk.methods(LOADER, "defineClass\\(Ljava/lang/String;\\[BIIL")) {
      InsnList code =
          Code.of(
              self(),
              local(2),
              new VarInsnNode(Opcodes.ILOAD, 3),
              new VarInsnNode(Opcodes.ILOAD, 4),
              call(Definitions.class, "inLoader"));
      code.add(store("array", "()[B", new VarInsnNode(Opcodes.ASTORE, 2)));
      code.add(store("position", "()I", new VarInsnNode(Opcodes.ISTORE, 3)));
      code.add(store("remaining", "()I", new VarInsnNode(Opcodes.ISTORE, 4)));
      code.add(op(Opcodes.POP));
      method.instructions.insert(code);
    }
  }

  /** Replaces an argument with a property of the buffer that is on the stack. */
  private static InsnList store(String getter, String descriptor, VarInsnNode argument) {
    return Code.of(
        op(Opcodes.DUP),
        new MethodInsnNode(Opcodes.INVOKEVIRTUAL, "java/nio/ByteBuffer", getter, descriptor),
        argument);
  }
}
