package dev.tidemark.determinism.patch;

import static dev.tidemark.determinism.patch.Code.call;
import static dev.tidemark.determinism.patch.Code.calls;
import static dev.tidemark.determinism.patch.Code.is;
import static dev.tidemark.determinism.patch.Code.local;
import static dev.tidemark.determinism.patch.Code.op;
import static dev.tidemark.determinism.patch.Code.self;

import dev.tidemark.determinism.runtime.Names;
import java.util.Map;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Stack traces, the names of generated classes and of threads, and decimals; see {@link Names}. */
final class NamesPatch {
  private static final String CLASS = "java/lang/Class";
  private static final String THREAD = "java/lang/Thread";
  private static final String LAMBDAS = "java/lang/invoke/InnerClassLambdaMetafactory";
  private static final String RENAME = "tidemark$rename";

  private NamesPatch() {}

  static void apply(JdkClasses jdk) {
    jdk.sites("java/lang/Throwable", "getOurStackTrace", calls("of"))
        .forEach(at -> at.after(Code.of(call(Names.class, "visible"))));
    // The JVM's own hash of a loader or a module counts all the hashes that came before it.
    Map.of("java/lang/ClassLoader", "nameAndId", "java/lang/Module", "toString")
        .forEach(
            (owner, method) ->
                jdk.sites(owner, method, calls("identityHashCode"))
                    .forEach(at -> at.after(Code.of(op(Opcodes.POP), op(Opcodes.ICONST_1)))));
    lambdas(jdk);
    proxies(jdk);
    for (MethodNode method : jdk.methods(THREAD, "toString")) {
      Code.whenControlled(method, self(), call(Names.class, "ofThread"));
    }
    // No thread that a trial makes ever starts, so all may have one name.
    for (MethodNode method : jdk.methods(THREAD, "nextThreadNum|genThreadName")) {
      Code.whenControlled(
          method, method.desc.equals("()I") ? op(Opcodes.ICONST_0) : new LdcInsnNode("Thread-0"));
    }
    jdk.sites(
            "java/util/concurrent/Executors$DefaultThreadFactory",
            "<init>",
            calls("getAndIncrement"))
        .forEach(at -> at.after(Code.of(call(Names.class, "ofPool"))));
    for (MethodNode method : jdk.methods("java/lang/Double", "parseDouble")) {
      Code.whenControlled(method, local(0), call(Names.class, "toDouble"));
    }
    if (Runtime.version().feature() < 19) {
      decimals(jdk, 'D', Opcodes.DLOAD, "ofDouble", 2);
      decimals(jdk, 'F', Opcodes.FLOAD, "ofFloat", 1);
    }
  }

  /** No code can name a hidden class, so filling in the cache of its name changes nothing else. */
  private static void lambdas(JdkClasses jdk) {
    String descriptor = "(Ljava/lang/String;)V";
    MethodNode rename =
        new MethodNode(Opcodes.ACC_PUBLIC | Opcodes.ACC_SYNTHETIC, RENAME, descriptor, null, null);
    Code.replaceBody(
        rename,
        self(),
        local(1),
        new FieldInsnNode(Opcodes.PUTFIELD, CLASS, "name", "Ljava/lang/String;"));
    jdk.type(CLASS).methods.add(rename);
    jdk.sites(LAMBDAS, "spinInnerClass", is(Opcodes.ARETURN))
        .forEach(
            at ->
                at.before(
                    Code.of(
                        op(Opcodes.DUP),
                        op(Opcodes.DUP),
                        self(),
                        field("targetClass", CLASS),
                        self(),
                        field("implInfo", "java/lang/invoke/MethodHandleInfo"),
                        call(Names.class, "ofLambda"),
                        new MethodInsnNode(Opcodes.INVOKEVIRTUAL, CLASS, RENAME, descriptor))));
  }

  private static FieldInsnNode field(String name, String type) {
    return new FieldInsnNode(Opcodes.GETFIELD, LAMBDAS, name, "L" + type + ";");
  }

  private static void proxies(JdkClasses jdk) {
    String builder = "java/lang/reflect/Proxy$ProxyBuilder";
    jdk.sites(builder, "defineProxyClass", calls("getAndIncrement"))
        .forEach(at -> at.after(Code.of(op(Opcodes.POP2), local(1), call(Names.class, "ofProxy"))));
    // The number of a loader's one module of proxies, which is also in their package's name.
    jdk.sites(builder, "lambda\\$getDynamicModule", calls("incrementAndGet"))
        .forEach(at -> at.after(Code.of(op(Opcodes.POP), op(Opcodes.ICONST_1))));
  }

  private static void decimals(JdkClasses jdk, char type, int load, String print, int slots) {
    String owner = "jdk/internal/math/FloatingDecimal";
    for (MethodNode method : jdk.methods(owner, "toJavaFormatString\\(" + type)) {
      Code.whenControlled(method, new VarInsnNode(load, 0), call(Names.class, print));
    }
    for (MethodNode method : jdk.methods(owner, "appendTo\\(" + type)) {
      Code.whenControlled(
          method,
          new VarInsnNode(load, 0),
          call(Names.class, print),
          local(slots),
          call(Names.class, "append"));
    }
  }
}
