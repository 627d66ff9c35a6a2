package dev.holdfast.sandbox;

import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_MethodHandles_Lookup;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;
import static java.util.Map.entry;

import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Puts {@link CancellationPoints} and the calls of {@link ProcessWide} into one class file. */
final class Rewriter {
  private static final ClassDesc CHECKPOINTS = ClassDesc.of(CancellationPoints.class.getName());
  private static final MethodTypeDesc TAKES_BYTES = MethodTypeDesc.of(CD_void, CD_long);
  private static final MethodTypeDesc TAKES_OBJECT = MethodTypeDesc.of(CD_void, CD_Object);

  /** An array's header, and the reference to it. */
  private static final double ROW_BYTES = 24;

  /** Each has a namesake in {@link CancellationPoints}, which takes any receiver as this type. */
  private static final Map<String, Class<?>> REPLACED =
      Map.of(
          "java/lang/System.exit", System.class,
          "java/lang/Runtime.exit", Runtime.class,
          "java/lang/Runtime.halt", Runtime.class,
          "java/lang/String.matches", String.class,
          "java/lang/String.repeat", String.class,
          "java/util/regex/Pattern.matches", Pattern.class,
          "java/util/regex/Pattern.matcher", Pattern.class,
          "java/io/InputStream.readAllBytes", InputStream.class,
          "java/util/zip/GZIPInputStream.readAllBytes", InputStream.class,
          "java/util/zip/InflaterInputStream.readAllBytes", InputStream.class);

  private static final ClassDesc PROCESS_WIDE = ClassDesc.of(ProcessWide.class.getName());

  /** Each has a namesake in {@link ProcessWide}. */
  private static final Set<String> REGISTERING =
      Set.of(
          "java/security/Security.addProvider",
          "java/security/Security.insertProviderAt",
          "java/security/Security.removeProvider",
          "java/security/Security.getProvider",
          "java/security/Security.getProviders()",
          "javax/management/MBeanServer.registerMBean",
          "javax/management/MBeanServer.unregisterMBean",
          "javax/management/MBeanServer.isRegistered",
          "java/lang/Runtime.addShutdownHook",
          "java/lang/Runtime.removeShutdownHook",
          "java/util/logging/Logger.addHandler",
          "java/util/logging/Logger.removeHandler",
          "java/lang/System.setProperty",
          "java/lang/System.clearProperty",
          "java/lang/System.getProperty",
          "java/lang/System.getProperties",
          "java/lang/System.setProperties");

  /** Each has one in {@link SecurityProperties}. */
  private static final Set<String> SECURITY_PROPERTIES =
      Set.of("java/security/Security.setProperty", "java/security/Security.getProperty");

  /** With the names of their stand-ins in {@link Defaults}. */
  private static final Map<String, String> DEFAULTS =
      Map.ofEntries(
          entry("java/lang/Thread.setDefaultUncaughtExceptionHandler", "setUncaught"),
          entry("java/util/Locale.setDefault", "set"),
          entry("java/util/TimeZone.setDefault", "set"),
          entry("java/net/Authenticator.setDefault", "set"),
          entry("java/net/ProxySelector.setDefault", "set"),
          entry("java/net/CookieHandler.setDefault", "set"),
          entry("java/net/ResponseCache.setDefault", "set"),
          entry("javax/net/ssl/SSLContext.setDefault", "set"),
          entry("javax/net/ssl/HttpsURLConnection.setDefaultSSLSocketFactory", "set"),
          entry("javax/net/ssl/HttpsURLConnection.setDefaultHostnameVerifier", "set"),
          entry("java/util/Locale.getDefault", "locale"),
          entry("java/util/TimeZone.getDefault", "timeZone"),
          entry("java/time/ZoneId.systemDefault", "zoneId"),
          entry("java/net/Authenticator.getDefault", "authenticator"),
          entry("java/net/ProxySelector.getDefault", "proxySelector"),
          entry("java/net/CookieHandler.getDefault", "cookieHandler"),
          entry("java/net/ResponseCache.getDefault", "responseCache"),
          entry("java/lang/Thread.getDefaultUncaughtExceptionHandler", "uncaughtExceptionHandler"),
          entry("javax/net/ssl/SSLContext.getDefault", "sslContext"),
          entry("javax/net/ssl/HttpsURLConnection.getDefaultSSLSocketFactory", "sslSockets"),
          entry("javax/net/ssl/HttpsURLConnection.getDefaultHostnameVerifier", "hostnameVerifier"),
          entry("java/lang/Boolean.getBoolean", "booleanProperty"),
          entry("java/lang/Integer.getInteger", "integerProperty"),
          entry("java/lang/Long.getLong", "longProperty"));

  /** A static method that keeps each load's own of something. It takes any receiver first. */
  record StandIn(Class<?> owner, String name) {
    ClassDesc ownerDesc() {
      return ClassDesc.of(owner.getName());
    }
  }

  /** Each makes what has threads of its own. */
  private static final Set<String> THREADED =
      Set.of(
          "java/util/Timer.<init>",
          "java/util/concurrent/ThreadPoolExecutor.<init>",
          "java/util/concurrent/ScheduledThreadPoolExecutor.<init>",
          "java/util/concurrent/ForkJoinPool.<init>");

  /** Each returns a pool or a task. */
  private static final Pattern STARTING =
      Pattern.compile(
          "java/util/concurrent/(Executors\\.new.*|Scheduled.*\\.schedule(AtFixedRate|WithFixedDelay))");

  private static final Set<String> LOADING_NATIVE =
      Set.of("java/lang/System.load", "java/lang/Runtime.load");

  /**
   * The JDK's calls that make an array as long as their last argument, and of what. The compiler
   * replaces some of their bodies, and with them the checkpoints of {@link JdkCheckpoints}.
   */
  private static final Map<String, TypeKind> SIZED =
      Map.ofEntries(
          entry("java/nio/ByteBuffer.allocate(I)", TypeKind.BYTE),
          entry("java/nio/CharBuffer.allocate(I)", TypeKind.CHAR),
          entry("java/io/ByteArrayOutputStream.<init>(I)", TypeKind.BYTE),
          entry("java/lang/StringBuilder.<init>(I)", TypeKind.BYTE),
          entry("java/lang/StringBuffer.<init>(I)", TypeKind.BYTE),
          entry("java/lang/reflect/Array.newInstance(Ljava/lang/Class;I)", TypeKind.REFERENCE),
          entry(
              "jdk/internal/misc/Unsafe.allocateUninitializedArray(Ljava/lang/Class;I)",
              TypeKind.BYTE),
          entry("java/util/ArrayList.<init>(I)", TypeKind.REFERENCE),
          entry("java/util/ArrayDeque.<init>(I)", TypeKind.REFERENCE),
          entry("java/util/Arrays.copyOf([BI)", TypeKind.BYTE),
          entry("java/util/Arrays.copyOf([CI)", TypeKind.CHAR),
          entry("java/util/Arrays.copyOf([II)", TypeKind.INT),
          entry("java/util/Arrays.copyOf([JI)", TypeKind.LONG),
          entry("java/util/Arrays.copyOf([DI)", TypeKind.DOUBLE),
          entry("java/util/Arrays.copyOf([Ljava/lang/Object;I)", TypeKind.REFERENCE));

  /**
   * No branch is added, so the old stack maps still hold. Making new ones would need every class
   * that a method mentions, and libraries mention optional ones.
   */
  private static final ClassFile CLASS_FILES =
      ClassFile.of(
          ClassFile.StackMapsOption.DROP_STACK_MAPS,
          ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS,
          ClassFile.DeadCodeOption.KEEP_DEAD_CODE,
          // The tables of local variables may name slots that no instruction uses.
          ClassFile.DebugElementsOption.DROP_DEBUG);

  private final ClassModel original;

  Rewriter(byte[] classFile) {
    original = CLASS_FILES.parse(classFile);
  }

  byte[] rewritten() {
    return withEachBody(Rewriter::rewrite);
  }

  /** Returns the class with its methods' code copied by {@code copier}, which adds no branch. */
  byte[] withEachBody(BiConsumer<CodeModel, CodeBuilder> copier) {
    return CLASS_FILES.transformClass(
        original,
        ClassTransform.transformingMethods((method, element) -> {
          if (element instanceof CodeModel code) {
            method.withCode(out -> {
              copier.accept(code, out);
              code.findAttribute(Attributes.stackMapTable())
                  .ifPresent(table -> out.with(StackMapTableAttribute.of(table.entries())));
            });
          } else {
            method.with(element);
          }
        }));
  }

  private static void rewrite(CodeModel code, CodeBuilder out) {
    // These are often the body of a loop in the JDK's code, such as a stream's or a timer's.
    String method = code.parent().orElseThrow().methodName().stringValue();
    if (method.startsWith("lambda$") || method.equals("run")) {
      out.invokestatic(CHECKPOINTS, "pass", MTD_void);
    }
    var passed = new HashSet<Label>();
    Set<Label> catches = catchesOf(code);
    boolean catching = false;
    for (CodeElement element : code) {
      // A stack map knows an object that is not yet constructed by the label of its instruction.
      if (catching && element instanceof Instruction first) {
        if (first.opcode() != Opcode.NEW) {
          out.dup().invokestatic(CHECKPOINTS, "beforeCatching", TAKES_OBJECT);
        }
        catching = false;
      }
      TypeKind elements = elementsMadeBy(element);
      if (elements != null) {
        beforeArray(elements, out);
      }
      switch (element) {
        case LabelTarget target -> {
          passed.add(target.label());
          catching |= catches.contains(target.label());
        }
        case BranchInstruction branch when passed.contains(branch.target()) ->
            out.invokestatic(CHECKPOINTS, "pass", MTD_void);
        case NewMultiArrayInstruction arrays ->
            beforeArrays(arrays, ((CodeAttribute) code).maxLocals(), out);
        case InvokeInstruction call when replace(call, out) || redirect(call, out) -> {
          continue;
        }
        case InvokeInstruction call when THREADED.contains(nameOf(call)) -> {
          constructAndNote(call, ((CodeAttribute) code).maxLocals(), out);
          continue;
        }
        case InvokeInstruction call -> beforeCall(call, out);
        case InvokeDynamicInstruction call
            when call.bootstrapArgs().stream().anyMatch(it -> standInFor(it) != null) -> {
          out.invokedynamic(withStandIns(call));
          continue;
        }
        default -> {}
      }
      out.with(element);
      if (element instanceof InvokeInstruction call && findsHandle(call)) {
        out.invokestatic(
            CHECKPOINTS, "harmless", MethodTypeDesc.of(CD_MethodHandle, CD_MethodHandle));
      } else if (element instanceof InvokeInstruction call && startsWork(call)) {
        out.dup().invokestatic(PROCESS_WIDE, "afterStarting", TAKES_OBJECT);
      }
    }
  }

  /**
   * A {@code finally} is left out. It may guard itself, and it frees those who wait for its lock.
   */
  private static Set<Label> catchesOf(CodeModel code) {
    var catches = new HashSet<Label>();
    code.exceptionHandlers().forEach(it -> catches.add(it.handler()));
    code.exceptionHandlers().stream()
        .filter(it -> it.catchType().isEmpty())
        .forEach(it -> catches.remove(it.handler()));
    return catches;
  }

  /** If an instruction makes an array as long as the top of the stack says, returns of what. */
  static @Nullable TypeKind elementsMadeBy(CodeElement instruction) {
    return switch (instruction) {
      case NewPrimitiveArrayInstruction array -> array.typeKind();
      case NewReferenceArrayInstruction _ -> TypeKind.REFERENCE;
      case InvokeInstruction call -> {
        String type = call.type().stringValue();
        yield SIZED.get(nameOf(call) + type.substring(0, type.indexOf(')') + 1));
      }
      default -> null;
    };
  }

  private static void beforeCall(InvokeInstruction call, CodeBuilder out) {
    if (nameOf(call).equals("java/lang/reflect/Method.invoke")) {
      // It judges access by its caller, so it cannot be replaced. The method lies under two
      // arguments.
      ClassDesc method = ClassDesc.of(Method.class.getName());
      out.dup2_x1().pop2().dup();
      out.invokestatic(CHECKPOINTS, "beforeInvoking", MethodTypeDesc.of(CD_void, method));
      out.invokestatic(PROCESS_WIDE, "standInFor", MethodTypeDesc.of(method, method));
      out.dup_x2().pop();
    } else if (LOADING_NATIVE.contains(nameOf(call))) {
      out.invokestatic(PROCESS_WIDE, "nativeFileFor", MethodTypeDesc.of(CD_String, CD_String));
    }
  }

  /**
   * The arguments wait in spare locals while the receiver is copied. So it needs nothing of the
   * compiler, and serves a subclass's call of its parent too.
   */
  private static void constructAndNote(InvokeInstruction call, int spare, CodeBuilder out) {
    List<TypeKind> kinds = call.typeSymbol().parameterList().stream().map(TypeKind::from).toList();
    for (int i = kinds.size() - 1; i >= 0; i--) {
      out.storeLocal(kinds.get(i), spare + 2 * i);
    }
    out.dup();
    for (int i = 0; i < kinds.size(); i++) {
      out.loadLocal(kinds.get(i), spare + 2 * i);
    }
    out.with(call).invokestatic(PROCESS_WIDE, "afterStarting", TAKES_OBJECT);
  }

  static String nameOf(InvokeInstruction call) {
    return call.owner().asInternalName() + "." + call.name().stringValue();
  }

  private static boolean startsWork(InvokeInstruction call) {
    return call.owner().asInternalName().startsWith("java/util/concurrent/")
        && STARTING.matcher(nameOf(call)).matches();
  }

  private static boolean findsHandle(InvokeInstruction call) {
    return call.owner().asSymbol().equals(CD_MethodHandles_Lookup)
        && call.typeSymbol().returnType().equals(CD_MethodHandle);
  }

  /** For a reference such as {@code System::exit}, returns its replacement. */
  private static @Nullable StandIn standInFor(ConstantDesc constant) {
    if (!(constant instanceof DirectMethodHandleDesc method)) {
      return null;
    }
    String owner = method.owner().packageName() + "." + method.owner().displayName();
    if (CancellationPoints.exits(owner, method.methodName())) {
      return new StandIn(CancellationPoints.class, method.methodName());
    }
    return method.kind() == DirectMethodHandleDesc.Kind.STATIC
        ? standInFor(owner, method.methodName(), method.invocationType().parameterCount())
        : null;
  }

  /** Returns what takes the place of a JDK's method that acts on the whole process. */
  static @Nullable StandIn standInFor(String owner, String method, int parameters) {
    String name = owner.replace('.', '/') + "." + method;
    if (REGISTERING.contains(name) || (parameters == 0 && REGISTERING.contains(name + "()"))) {
      return new StandIn(ProcessWide.class, method);
    } else if (SECURITY_PROPERTIES.contains(name)) {
      return new StandIn(SecurityProperties.class, method);
    }
    String standIn = DEFAULTS.get(name);
    return standIn == null ? null : new StandIn(Defaults.class, standIn);
  }

  private static DynamicCallSiteDesc withStandIns(InvokeDynamicInstruction call) {
    ConstantDesc[] arguments = call.bootstrapArgs().toArray(ConstantDesc[]::new);
    for (int i = 0; i < arguments.length; i++) {
      StandIn standIn = standInFor(arguments[i]);
      if (standIn != null && arguments[i] instanceof DirectMethodHandleDesc method) {
        arguments[i] =
            MethodHandleDesc.ofMethod(
                DirectMethodHandleDesc.Kind.STATIC,
                standIn.ownerDesc(),
                standIn.name(),
                method.invocationType());
      }
    }
    return DynamicCallSiteDesc.of(
        call.bootstrapMethod(), call.name().stringValue(), call.typeSymbol(), arguments);
  }

  private static void beforeArray(TypeKind elements, CodeBuilder out) {
    out.dup().i2l().loadConstant(bytesOf(elements)).lmul();
    out.invokestatic(CHECKPOINTS, "beforeAllocating", TAKES_BYTES);
  }

  /** The lengths wait in spare locals. The size is a double, which cannot wrap round. */
  private static void beforeArrays(NewMultiArrayInstruction arrays, int spare, CodeBuilder out) {
    ClassDesc elements = arrays.arrayType().asSymbol();
    for (int i = arrays.dimensions() - 1; i >= 0; i--) {
      out.istore(spare + i);
      elements = elements.componentType();
    }
    out.loadConstant((double) bytesOf(TypeKind.from(elements)));
    for (int i = arrays.dimensions() - 1; i >= 0; i--) {
      out.iload(spare + i).i2d().dmul().loadConstant(ROW_BYTES).dadd();
    }
    out.d2l().invokestatic(CHECKPOINTS, "beforeAllocating", TAKES_BYTES);
    for (int i = 0; i < arrays.dimensions(); i++) {
      out.iload(spare + i);
    }
  }

  static long bytesOf(TypeKind element) {
    return switch (element) {
      case BOOLEAN, BYTE -> 1;
      case CHAR, SHORT -> 2;
      case INT, FLOAT -> 4;
      default -> 8;
    };
  }

  /** Calls a method's {@link StandIn}, and returns false if it has none. */
  private static boolean redirect(InvokeInstruction call, CodeBuilder out) {
    MethodTypeDesc type = call.typeSymbol();
    StandIn standIn =
        standInFor(call.owner().asInternalName(), call.name().stringValue(), type.parameterCount());
    if (standIn == null || call.opcode() == Opcode.INVOKESPECIAL) {
      return false;
    }
    out.invokestatic(
        standIn.ownerDesc(),
        standIn.name(),
        call.opcode() == Opcode.INVOKESTATIC
            ? type
            : type.insertParameterTypes(0, call.owner().asSymbol()));
    return true;
  }

  /** Calls the replacement of a method, and returns false if it has none. */
  private static boolean replace(InvokeInstruction call, CodeBuilder out) {
    String name = call.name().stringValue();
    Class<?> receiver = REPLACED.get(nameOf(call));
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
