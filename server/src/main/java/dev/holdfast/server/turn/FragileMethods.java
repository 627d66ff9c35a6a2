package dev.holdfast.server.turn;

import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.util.stream.Collectors.toSet;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.io.IOException;
import java.io.InputStream;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The methods of one class that must not be stopped half way, each by its name and descriptor.
 *
 * <p>A stop must look to other threads like a pause that never ends, which thread-safe code
 * survives. So it may release nothing and run no code: that rule is exact. The guesses at locks and
 * at refills only spare more.
 *
 * @param toAStop those that are never stopped
 * @param toAnError those that seem to keep other threads from a change, or to be refilling
 * @param ifShared those that get neither throw if their object is shared
 */
record FragileMethods(Set<String> toAStop, Set<String> toAnError, Set<String> ifShared) {
  /** What a checkpoint can throw. */
  enum Throw {
    /** It passes every {@code catch} by. */
    STOP,
    /** An {@code OutOfMemoryError}, for which each {@code catch} and {@code finally} runs. */
    ERROR
  }

  /** What may be left unclosed, for the collector. Anything else may be a lock, or a pool's. */
  private static final Pattern STREAMS =
      Pattern.compile("java/(io/(?!Closeable)|util/zip/|util/stream/).*");

  private static final Pattern COLLECTIONS =
      Pattern.compile("Ljava/util/.*(Collection|Set|SetView|Map|List|Queue|Deque);");

  private static final Pattern CLEARS = Pattern.compile("clear");

  /** The constructors and factories of collections that can be filled. */
  private static final Pattern MAKES = Pattern.compile("<init>|new.*|synchronized.*|noneOf");

  /** What takes or releases a lock that is made by hand, or by a library. */
  private static final Pattern LOCKS =
      Pattern.compile(
          ".*\\.(unlock.*|release.*|leave|compareAndSet|getAndSet)|.*/AtomicBoolean\\.set.*");

  private static final Set<String> CATCH_A_STOP = Set.of("java/lang/Throwable", "java/lang/Error");

  private static final ClassValue<Optional<FragileMethods>> OF_UNCHANGED_CLASSES =
      new ClassValue<>() {
        @Override
        protected Optional<FragileMethods> computeValue(Class<?> type) {
          return classFileOf(type).map(FragileMethods::ofUnchanged);
        }
      };

  /** Finds those of a class that is rewritten, whose {@code catch} blocks a stop passes by. */
  static FragileMethods of(byte[] classFile) {
    ClassModel file = ClassFile.of().parse(classFile);
    return new FragileMethods(
        methods(
            file,
            it ->
                releasesAtAThrow(it)
                    || (reliesOnCatching(it) && (givesBack(it) || !loopsAfterCatching(it)))
                    || takesLock(it)
                    || empties(it, Opcode.GETSTATIC, Opcode.PUTSTATIC)),
        methods(file, it -> mayHoldLock(it) || empties(it, Opcode.GETSTATIC, Opcode.PUTSTATIC)),
        methods(
            file,
            it ->
                !it.methodName().equalsString(INIT_NAME)
                    && empties(it, Opcode.GETFIELD, Opcode.PUTFIELD)));
  }

  /** The JDK releases its locks at any throw. Its other flags, such as a stream's, are no locks. */
  private static FragileMethods ofUnchanged(ClassModel file) {
    Predicate<MethodModel> cleansUp = it -> releasesAtAThrow(it) || reliesOnCatching(it);
    return new FragileMethods(
        methods(file, cleansUp),
        methods(file, cleansUp.and(FragileMethods::mayHoldLock)),
        Set.of());
  }

  /**
   * Judges a frame of a class that is not rewritten, such as {@code ConcurrentHashMap.compute},
   * which holds a lock around the application's function. One that cannot be read is spared.
   */
  static boolean includesUnchanged(StackFrame frame, Throw kind) {
    return OF_UNCHANGED_CLASSES
        .get(frame.getDeclaringClass())
        .map(it -> it.includes(frame, kind, false))
        .orElse(true);
  }

  boolean includes(StackFrame frame, Throw kind, boolean shared) {
    Set<String> always = kind == Throw.STOP ? toAStop : toAnError;
    return always.contains(methodOf(frame)) || (shared && ifShared.contains(methodOf(frame)));
  }

  private static String methodOf(StackFrame frame) {
    return frame.getMethodName() + frame.getDescriptor();
  }

  private static Optional<ClassModel> classFileOf(Class<?> type) {
    try (InputStream in =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      return in == null ? Optional.empty() : Optional.of(ClassFile.of().parse(in.readAllBytes()));
    } catch (IOException | IllegalArgumentException unreadable) {
      return Optional.empty();
    }
  }

  private static Set<String> methods(ClassModel file, Predicate<MethodModel> kind) {
    return file.methods().stream()
        .filter(kind)
        .map(it -> it.methodName().stringValue() + it.methodType().stringValue())
        .collect(toUnmodifiableSet());
  }

  /** A {@code finally} and a {@code synchronized} block both compile to a handler with no type. */
  private static boolean releasesAtAThrow(MethodModel method) {
    return method.flags().has(AccessFlag.SYNCHRONIZED)
        || handlersOf(method).anyMatch(it -> it.catchType().isEmpty());
  }

  /**
   * Whether it would catch a stop, and so may count on always going on. Closing a stream does not
   * count. For each resource, a {@code try} compiles to two handlers and one suppression.
   */
  private static boolean reliesOnCatching(MethodModel method) {
    List<CodeElement> code = method.code().map(CodeModel::elementList).orElse(List.of());
    long handlers =
        handlersOf(method)
            .filter(it ->
                it.catchType()
                    .filter(type -> CATCH_A_STOP.contains(type.asInternalName()))
                    .isPresent())
            .map(ExceptionCatch::handler)
            .distinct()
            .count();
    long resources =
        code.stream()
            .filter(it ->
                it instanceof InvokeInstruction call && call.name().equalsString("addSuppressed"))
            .count();
    return handlers > 2 * resources
        || (handlers > 0 && calls(code, FragileMethods::closesMoreThanAStream));
  }

  /**
   * Whether it closes something, or sets a field or uses a concurrent object once it has caught
   * something.
   */
  private static boolean givesBack(MethodModel method) {
    List<CodeElement> code = method.code().map(CodeModel::elementList).orElse(List.of());
    Set<Label> handlers = handlersOf(method).map(ExceptionCatch::handler).collect(toSet());
    return calls(code, FragileMethods::closesMoreThanAStream)
        || code.stream()
            .dropWhile(it -> !(it instanceof LabelTarget at && handlers.contains(at.label())))
            .anyMatch(FragileMethods::setsSharedState);
  }

  /** Such a method may swallow one stop after another, and would never end if it were spared. */
  private static boolean loopsAfterCatching(MethodModel method) {
    Set<Label> handlers = handlersOf(method).map(ExceptionCatch::handler).collect(toSet());
    var passed = new HashSet<Label>();
    boolean caught = false;
    for (CodeElement element : method.code().map(CodeModel::elementList).orElse(List.of())) {
      if (element instanceof LabelTarget at) {
        caught |= handlers.contains(at.label());
        if (!caught) {
          passed.add(at.label());
        }
      } else if (caught
          && element instanceof BranchInstruction to
          && passed.contains(to.target())) {
        return true;
      }
    }
    return false;
  }

  private static boolean setsSharedState(CodeElement element) {
    return switch (element) {
      case FieldInstruction field ->
          field.opcode() == Opcode.PUTFIELD || field.opcode() == Opcode.PUTSTATIC;
      case InvokeInstruction call ->
          call.owner().asInternalName().startsWith("java/util/concurrent/");
      default -> false;
    };
  }

  private static Stream<ExceptionCatch> handlersOf(MethodModel method) {
    return method.code().stream().flatMap(it -> it.exceptionHandlers().stream());
  }

  /** A stop would leave such a lock held for good. It may be of any class, so names decide. */
  private static boolean takesLock(MethodModel method) {
    List<CodeElement> code = method.code().map(CodeModel::elementList).orElse(List.of());
    return calls(code, it -> it.name().stringValue().startsWith("unlock"))
        || calls(code, it -> Rewriter.nameOf(it).equals("java/util/concurrent/Semaphore.release"));
  }

  /** A wide guess, since it only leaves the code to exhaust the heap. Any flag may be a lock. */
  private static boolean mayHoldLock(MethodModel method) {
    List<CodeElement> code = method.code().map(CodeModel::elementList).orElse(List.of());
    return method.flags().has(AccessFlag.SYNCHRONIZED)
        || code.stream().anyMatch(MonitorInstruction.class::isInstance)
        || calls(code, it -> LOCKS.matcher(Rewriter.nameOf(it)).matches())
        || calls(code, FragileMethods::closesMoreThanAStream)
        || (!method.methodName().equalsString(INIT_NAME)
            && code.stream().anyMatch(FragileMethods::setsFlag));
  }

  private static boolean setsFlag(CodeElement element) {
    return element instanceof FieldInstruction field
        && setsSharedState(field)
        && field.type().equalsString("Z");
  }

  private static boolean closesMoreThanAStream(InvokeInstruction call) {
    return call.name().equalsString("close")
        && !STREAMS.matcher(call.owner().asInternalName()).matches();
  }

  /**
   * Whether it clears a field's collection, or puts one there and then calls anything, as before
   * filling it. One that builds its collection aside, and ends by putting it there, may be stopped.
   */
  private static boolean empties(MethodModel method, Opcode read, Opcode write) {
    List<CodeElement> code = method.code().map(CodeModel::elementList).orElse(List.of());
    return code.stream()
            .dropWhile(it -> !putsCollection(it, write))
            .anyMatch(InvokeInstruction.class::isInstance)
        || code.stream()
            .filter(Instruction.class::isInstance)
            .map(Instruction.class::cast)
            .gather(Gatherers.windowSliding(2))
            .anyMatch(pair ->
                (pair.getFirst().opcode() == read && isOfJavaUtil(pair.getLast(), CLEARS))
                    || (isOfJavaUtil(pair.getFirst(), MAKES) && pair.getLast().opcode() == write));
  }

  private static boolean putsCollection(CodeElement element, Opcode write) {
    return element instanceof FieldInstruction field
        && field.opcode() == write
        && COLLECTIONS.matcher(field.type().stringValue()).matches();
  }

  private static boolean isOfJavaUtil(CodeElement element, Pattern method) {
    return element instanceof InvokeInstruction call
        && method.matcher(call.name().stringValue()).matches()
        && call.owner().asInternalName().startsWith("java/util/");
  }

  private static boolean calls(List<CodeElement> code, Predicate<InvokeInstruction> method) {
    return code.stream().anyMatch(it -> it instanceof InvokeInstruction call && method.test(call));
  }
}
