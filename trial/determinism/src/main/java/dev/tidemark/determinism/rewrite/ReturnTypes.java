package dev.tidemark.determinism.rewrite;

import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Links a class that was compiled for an older Flink, where a method now returns another class. For
 * example, {@code getSideOutput} returned a {@code DataStream} up to 1.15, and a subclass since.
 * The same source would compile again, but the JVM finds a method by its return type too.
 */
public final class ReturnTypes {
  private static final String FLINK = "org/apache/flink/";

  private final ClassLoader host;
  private final Map<String, List<Method>> methodsByOwner = new HashMap<>();

  public ReturnTypes(ClassLoader host) {
    this.host = host;
  }

  /** A class whose calls all link stays as it is. */
  public byte[] relinked(byte[] classFile) {
    ClassWriter writer = new ClassWriter(0);
    Relinker relinker = new Relinker(writer);
    new ClassReader(classFile).accept(relinker, 0);
    return relinker.changed ? writer.toByteArray() : classFile;
  }

  /** The host's descriptor for a call, or the call's own if it links or cannot be mended. */
  private String descriptorOf(String owner, String name, String compiled) {
    if (!owner.startsWith(FLINK) || Type.getReturnType(compiled).getSort() != Type.OBJECT) {
      return compiled;
    }
    String parameters = compiled.substring(0, compiled.indexOf(')') + 1);
    List<String> namesakes =
        methodsByOwner.computeIfAbsent(owner, this::methodsOf).stream()
            .filter(method -> method.getName().equals(name))
            .map(Type::getMethodDescriptor)
            .filter(each -> each.startsWith(parameters + "L"))
            .sorted()
            .toList();
    return namesakes.isEmpty() || namesakes.contains(compiled) ? compiled : namesakes.get(0);
  }

  private List<Method> methodsOf(String owner) {
    try {
      return List.of(host.loadClass(owner.replace('/', '.')).getMethods());
    } catch (ClassNotFoundException | LinkageError notTheHosts) {
      return List.of();
    }
  }

  private final class Relinker extends ClassVisitor {
    boolean changed;

    Relinker(ClassVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String method, String type, String signature, String[] exceptions) {
      return new MethodVisitor(
          Opcodes.ASM9, super.visitMethod(access, method, type, signature, exceptions)) {
        @Override
        public void visitMethodInsn(
            int opcode, String owner, String name, String compiled, boolean isInterface) {
          String hosts = descriptorOf(owner, name, compiled);
          super.visitMethodInsn(opcode, owner, name, hosts, isInterface);
          if (!hosts.equals(compiled)) {
            changed = true;
            super.visitTypeInsn(Opcodes.CHECKCAST, Type.getReturnType(compiled).getInternalName());
          }
        }

        @Override
        public void visitInvokeDynamicInsn(
            String name, String descriptor, Handle bootstrap, Object... arguments) {
          Object[] linked =
              Stream.of(arguments)
                  .map(each -> each instanceof Handle reference ? relinked(reference) : each)
                  .toArray();
          super.visitInvokeDynamicInsn(name, descriptor, bootstrap, linked);
        }
      };
    }

    private Handle relinked(Handle to) {
      if (to.getTag() < Opcodes.H_INVOKEVIRTUAL) {
        return to;
      }
      String hosts = descriptorOf(to.getOwner(), to.getName(), to.getDesc());
      changed |= !hosts.equals(to.getDesc());
      return new Handle(to.getTag(), to.getOwner(), to.getName(), hosts, to.isInterface());
    }
  }
}
