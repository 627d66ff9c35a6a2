package dev.holdfast.server.turn;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.net.JarURLConnection;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.HashSet;
import java.util.Map;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads an application's classes and its libraries' with {@link Checkpoints} in their loops and
 * before their arrays, because Java has no other way to stop a thread. This contains mistakes. It
 * is no sandbox: reflection, for one, gets past it.
 */
public final class ApplicationLoader extends URLClassLoader {
  private static final Logger log = LoggerFactory.getLogger(ApplicationLoader.class);
  private static final ClassDesc CHECKPOINTS = ClassDesc.of(Checkpoints.class.getName());

  /** Each has a namesake in {@link Checkpoints}, which takes any receiver as this type. */
  private static final Map<String, Class<?>> REPLACED =
      Map.of(
          "java/lang/System.exit", System.class,
          "java/lang/Runtime.exit", Runtime.class,
          "java/lang/Runtime.halt", Runtime.class,
          "java/lang/String.matches", String.class,
          "java/util/regex/Pattern.matches", Pattern.class,
          "java/util/regex/Pattern.matcher", Pattern.class,
          "java/io/InputStream.readAllBytes", InputStream.class,
          "java/util/zip/GZIPInputStream.readAllBytes", InputStream.class,
          "java/util/zip/InflaterInputStream.readAllBytes", InputStream.class);

  /**
   * No branch is added, so the old stack maps still hold. Making new ones would need every class
   * that a method mentions, and libraries mention optional ones.
   */
  private static final ClassFile CLASS_FILES =
      ClassFile.of(
          ClassFile.StackMapsOption.DROP_STACK_MAPS,
          ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS,
          ClassFile.DeadCodeOption.KEEP_DEAD_CODE);

  static {
    registerAsParallelCapable();
  }

  public ApplicationLoader(URL jar, ClassLoader parent) {
    super("application", new URL[] {jar}, parent);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    URL file = findResource(name.replace('.', '/') + ".class");
    if (file == null) {
      throw new ClassNotFoundException(name);
    }
    try {
      URLConnection connection = file.openConnection();
      byte[] rewritten;
      try (InputStream in = connection.getInputStream()) {
        rewritten = rewrite(in.readAllBytes());
      } catch (IllegalArgumentException e) {
        log.warn("{} is loaded without checkpoints, so its loops cannot be stopped", name, e);
        return super.findClass(name);
      }
      URL source = connection instanceof JarURLConnection jar ? jar.getJarFileURL() : file;
      return defineClass(
          name, rewritten, 0, rewritten.length, new CodeSource(source, (CodeSigner[]) null));
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private static byte[] rewrite(byte[] original) {
    return CLASS_FILES.transformClass(
        CLASS_FILES.parse(original),
        ClassTransform.transformingMethods((method, element) -> {
          if (element instanceof CodeModel code) {
            method.withCode(out -> rewrite(code, out));
          } else {
            method.with(element);
          }
        }));
  }

  private static void rewrite(CodeModel code, CodeBuilder out) {
    // A lambda is often the body of a loop in the JDK's code, such as a stream's.
    if (code.parent().orElseThrow().methodName().stringValue().startsWith("lambda$")) {
      out.invokestatic(CHECKPOINTS, "pass", MTD_void);
    }
    var passed = new HashSet<Label>();
    for (CodeElement element : code) {
      switch (element) {
        case LabelTarget target -> passed.add(target.label());
        case BranchInstruction branch when passed.contains(branch.target()) ->
            out.invokestatic(CHECKPOINTS, "pass", MTD_void);
        case NewPrimitiveArrayInstruction array -> beforeArray(array.typeKind(), out);
        case NewReferenceArrayInstruction _ -> beforeArray(TypeKind.REFERENCE, out);
        case InvokeInstruction call when replace(call, out) -> {
          continue;
        }
        default -> {}
      }
      out.with(element);
    }
    code.findAttribute(Attributes.stackMapTable())
        .ifPresent(frames -> out.with(StackMapTableAttribute.of(frames.entries())));
  }

  private static void beforeArray(TypeKind elements, CodeBuilder out) {
    int elementBytes =
        switch (elements) {
          case BOOLEAN, BYTE -> 1;
          case CHAR, SHORT -> 2;
          case INT, FLOAT -> 4;
          default -> 8;
        };
    out.dup()
        .loadConstant(elementBytes)
        .invokestatic(CHECKPOINTS, "beforeArray", MethodTypeDesc.of(CD_void, CD_int, CD_int));
  }

  /** Calls the replacement of a method, and returns false if it has none. */
  private static boolean replace(InvokeInstruction call, CodeBuilder out) {
    String name = call.name().stringValue();
    Class<?> receiver = REPLACED.get(call.owner().asInternalName() + "." + name);
    if (receiver == null || call.opcode() == Opcode.INVOKESPECIAL) {
      return false;
    }
    MethodTypeDesc type = call.typeSymbol();
    out.invokestatic(
        CHECKPOINTS,
        name,
        call.opcode() == Opcode.INVOKESTATIC
            ? type
            : type.insertParameterTypes(0, ClassDesc.of(receiver.getName())));
    return true;
  }
}
