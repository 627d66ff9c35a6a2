package dev.holdfast.sandbox;

import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.holdfast.host.log.Halt;
import java.io.IOException;
import java.lang.StackWalker.Option;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts checkpoints among the arrays and linked nodes that the JDK makes for an application. A
 * stranger may name their size or number, and no list of the calls that take one is complete. But
 * all of them end in one of the few classes that allocate, so those are rewritten, as a Java agent
 * may do.
 *
 * <p>{@link Runtime} is rewritten too, so that a class from a loader of the application's own
 * cannot end the process. So are the futures, so that they hide no overflow of a stack, and the
 * getters of {@link JdkDefaults}.
 */
public final class JdkCheckpoints {
  private static final List<String> ALLOCATING =
      List.of(
          """
          io.BufferedInputStream io.BufferedOutputStream io.BufferedReader io.BufferedWriter
          io.ByteArrayOutputStream io.CharArrayWriter io.InputStream io.PipedInputStream
          io.PipedReader io.PushbackInputStream io.PushbackReader io.ObjectInputStream
          lang.AbstractStringBuilder lang.Runtime lang.String lang.StringConcatHelper lang.StringUTF16
          math.BigInteger math.MutableBigInteger
          nio.HeapByteBuffer nio.HeapCharBuffer nio.HeapShortBuffer nio.HeapIntBuffer
          nio.HeapLongBuffer nio.HeapFloatBuffer nio.HeapDoubleBuffer
          util.AbstractCollection util.ArrayDeque util.ArrayList util.Arrays util.BitSet
          util.Collections$CopiesList util.HashMap util.Hashtable util.IdentityHashMap
          util.PriorityQueue util.Vector util.WeakHashMap
          util.concurrent.ArrayBlockingQueue util.concurrent.ConcurrentHashMap
          util.concurrent.PriorityBlockingQueue util.concurrent.atomic.AtomicIntegerArray
          util.concurrent.atomic.AtomicLongArray util.concurrent.atomic.AtomicReferenceArray
          util.stream.Nodes util.stream.Nodes$IntArrayNode util.stream.Nodes$LongArrayNode
          util.stream.Nodes$DoubleArrayNode util.stream.ReferencePipeline util.stream.SpinedBuffer
          util.stream.SpinedBuffer$OfInt util.stream.SpinedBuffer$OfLong
          util.stream.SpinedBuffer$OfDouble util.stream.SortedOps$SizedRefSortingSink
          util.stream.SortedOps$SizedIntSortingSink util.stream.SortedOps$SizedLongSortingSink
          util.stream.SortedOps$SizedDoubleSortingSink
          util.zip.InflaterInputStream util.zip.DeflaterOutputStream
          """
              .split("\\s"));

  /** These grow without an array. */
  private static final List<String> LINKING =
      List.of(
          """
          util.LinkedList util.TreeMap util.concurrent.ConcurrentLinkedDeque
          util.concurrent.ConcurrentLinkedQueue util.concurrent.ConcurrentSkipListMap
          util.concurrent.LinkedBlockingDeque util.concurrent.LinkedBlockingQueue
          util.concurrent.LinkedTransferQueue
          """
              .split("\\s"));

  /** These keep what a task has thrown, which its caller may never ask for. */
  private static final List<String> FUTURES =
      List.of("util.concurrent.FutureTask", "util.concurrent.CompletableFuture");

  /** Their methods that take it, as the first argument. */
  private static final Set<String> SWALLOWING = Set.of("setException", "encodeThrowable");

  /** About what an array takes beyond its elements, and a node with a small value in all. */
  private static final int OBJECT_BYTES = 48;

  /** The JDK's classes see only their own module, so this class is made there. */
  private static final ClassDesc BRIDGE = ClassDesc.of("jdk.internal.util.HoldfastArrays");

  private static final ClassDesc LISTENER = ClassDesc.of(LongConsumer.class.getName());
  private static final ClassDesc CATCHER = ClassDesc.of(Consumer.class.getName());
  private static final ClassDesc FILTER = ClassDesc.of(BiFunction.class.getName());
  private static final MethodTypeDesc TAKES_LENGTH_AND_WIDTH =
      MethodTypeDesc.of(CD_int, CD_int, CD_int);

  private static final StackWalker STACK =
      StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES));

  private static @Nullable Instrumentation agent;

  private JdkCheckpoints() {}

  /** The JVM calls it before {@code main}, as the manifest of the command's jar asks. */
  public static void agentmain(String arguments, Instrumentation given) {
    agent = given;
  }

  /** Call it once, early: it discards the compiled code of the classes that it rewrites. */
  public static void add() throws IOException {
    Instrumentation jvm = Objects.requireNonNull(agent, "start the node with java -jar");
    Module base = Object.class.getModule();
    jvm.redefineModule(
        base,
        Set.of(),
        Map.of(),
        Map.of(BRIDGE.packageName(), Set.of(JdkCheckpoints.class.getModule())),
        Set.of(),
        Map.of());
    try {
      Class<?> neighbour = Class.forName(BRIDGE.packageName() + ".ArraysSupport");
      Class<?> bridge =
          MethodHandles.privateLookupIn(neighbour, MethodHandles.lookup()).defineClass(bridge());
      LongConsumer listener = JdkCheckpoints::beforeAllocating;
      // Their first runs load classes, which takes arrays.
      listener.accept(0);
      var _ = isForApplication();
      bridge.getField("listener").set(null, listener);
      bridge.getField("exits").set(null, (LongConsumer) JdkCheckpoints::beforeExit);
      Consumer<Object> catches = StoppableThread::onThrown;
      catches.accept(jvm);
      bridge.getField("catches").set(null, catches);
      BiFunction<@Nullable Object, Object, @Nullable Object> defaults = JdkDefaults::resultOf;
      var _ = defaults.apply(null, jvm);
      bridge.getField("defaults").set(null, defaults);
      var rewritten = new ArrayList<ClassDefinition>();
      for (String name : Stream.of(ALLOCATING, LINKING, FUTURES).flatMap(List::stream).toList()) {
        rewrite("java." + name, JdkCheckpoints::withCheckpoints).ifPresent(rewritten::add);
      }
      for (String name : JdkDefaults.GETTERS.keySet()) {
        rewritten.add(rewrite(name, JdkCheckpoints::withOwnDefaults).orElseThrow());
      }
      jvm.redefineClasses(rewritten.toArray(ClassDefinition[]::new));
    } catch (ReflectiveOperationException | UnmodifiableClassException e) {
      throw new IllegalStateException("cannot put checkpoints into this JDK", e);
    }
  }

  /** A later JDK may do without one of its private classes. */
  private static Optional<ClassDefinition> rewrite(
      String name, BiFunction<Class<?>, byte[], byte[]> change)
      throws IOException, ClassNotFoundException {
    try (var in = Object.class.getModule().getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        return Optional.empty();
      }
      Class<?> type = Class.forName(name, false, null);
      return Optional.of(new ClassDefinition(type, change.apply(type, in.readAllBytes())));
    }
  }

  /** The node's own code bounds what it allocates, and must not be stopped half way. */
  private static void beforeAllocating(long bytes) {
    if (Thread.currentThread() instanceof CheckedThread thread
        && thread.addsUpToMuch(OBJECT_BYTES + Math.max(0, bytes))
        && isForApplication()) {
      thread.beforeAllocating(Math.max(bytes, CheckedThread.LARGE_BYTES));
    }
  }

  private static void beforeExit(long status) {
    if (Thread.currentThread() instanceof CheckedThread && !Halt.hasBegun()) {
      CancellationPoints.exit((int) status);
    }
  }

  private static boolean isForApplication() {
    return STACK.walk(frames ->
        frames
            .map(it -> it.getDeclaringClass())
            .filter(it -> it.getNestHost() != JdkCheckpoints.class)
            .map(Class::getClassLoader)
            .filter(it -> it != null && it != ClassLoader.getPlatformClassLoader())
            .limit(1)
            .anyMatch(ApplicationLoader.class::isInstance));
  }

  /** Its one method tells its listener of an array's size, and returns the length. */
  private static byte[] bridge() {
    return ClassFile.of()
        .build(
            BRIDGE,
            type ->
                type.withFlags(ACC_PUBLIC)
                    .withField("listener", LISTENER, ACC_PUBLIC | ACC_STATIC)
                    .withField("exits", LISTENER, ACC_PUBLIC | ACC_STATIC)
                    .withField("catches", CATCHER, ACC_PUBLIC | ACC_STATIC)
                    .withField("defaults", FILTER, ACC_PUBLIC | ACC_STATIC)
                    .withMethodBody(
                        "before",
                        TAKES_LENGTH_AND_WIDTH,
                        ACC_PUBLIC | ACC_STATIC,
                        JdkCheckpoints::tell));
  }

  private static void tell(CodeBuilder out) {
    out.getstatic(BRIDGE, "listener", LISTENER).iload(0).i2l().iload(1).i2l().lmul();
    out.invokeinterface(LISTENER, "accept", MethodTypeDesc.of(CD_void, CD_long));
    out.iload(0).ireturn();
  }

  private static byte[] withOwnDefaults(Class<?> type, byte[] classFile) {
    ClassDesc owner = ClassDesc.of(type.getName());
    return new Rewriter(classFile)
        .withEachBody((code, out) -> {
          MethodModel method = code.parent().orElseThrow();
          boolean isGetter =
              method.methodName().stringValue().equals(JdkDefaults.GETTERS.get(type.getName()));
          for (CodeElement element : code) {
            if (isGetter && element instanceof ReturnInstruction) {
              out.getstatic(BRIDGE, "defaults", FILTER).swap();
              JdkDefaults.identify(owner, method, out);
              out.invokeinterface(
                  FILTER, "apply", MethodTypeDesc.of(CD_Object, CD_Object, CD_Object));
              out.checkcast(owner);
            }
            out.with(element);
          }
        });
  }

  private static byte[] withCheckpoints(Class<?> type, byte[] classFile) {
    boolean links = LINKING.contains(type.getName().substring("java.".length()));
    return new Rewriter(classFile)
        .withEachBody((code, out) -> {
          String method = code.parent().orElseThrow().methodName().stringValue();
          if (CancellationPoints.exits(type.getName(), method)) {
            out.getstatic(BRIDGE, "exits", LISTENER).iload(1).i2l();
            out.invokeinterface(LISTENER, "accept", MethodTypeDesc.of(CD_void, CD_long));
          } else if (SWALLOWING.contains(method)) {
            out.getstatic(BRIDGE, "catches", CATCHER).aload(out.parameterSlot(0));
            out.invokeinterface(CATCHER, "accept", MethodTypeDesc.of(CD_void, CD_Object));
          }
          for (CodeElement element : code) {
            TypeKind elements = Rewriter.elementsMadeBy(element);
            if (elements != null) {
              out.loadConstant((int) Rewriter.bytesOf(elements));
              out.invokestatic(BRIDGE, "before", TAKES_LENGTH_AND_WIDTH);
            }
            out.with(element);
            // Afterwards, since a stack map knows a new object by the label of its instruction.
            if (links && element instanceof NewObjectInstruction) {
              out.iconst_0()
                  .iconst_0()
                  .invokestatic(BRIDGE, "before", TAKES_LENGTH_AND_WIDTH)
                  .pop();
            }
          }
        });
  }
}
