package dev.holdfast.codec;

import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static java.lang.invoke.MethodType.methodType;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Generates a class that writes or reads one record class with no reflection, loop or boxed number.
 *
 * <p>The generated code knows no format. It only passes each component between the record and an
 * object that does. Those objects are constants of the class, so the JIT compiler can inline them,
 * and their fields too if they are records. For {@code record Seat(String row, int number)}:
 *
 * <pre>{@code
 * return FIRST.write(seat.row(), out, depth) | SECOND.writeNumber(seat.number(), out);
 *
 * return new Seat(FIRST.read(in, present, depth), (int) SECOND.readNumber(in, present));
 * }</pre>
 */
public final class RecordCompiler {
  /** Writes the components of a record in order. */
  public interface Writer {
    /** Returns the union of the bits that the components' writers returned. */
    long write(Object record, Encoder out, int depth);
  }

  /** Writes one component of a record. */
  public interface ComponentWriter {
    /** Writes anything but an {@code int} or a {@code long}. */
    long write(@Nullable Object value, Encoder out, int depth);

    /** Writes an {@code int} or a {@code long}. */
    long writeNumber(long value, Encoder out);
  }

  /** Reads the components of a record in order, and constructs it. */
  interface Reader {
    Object read(Decoder in, long present, int depth);
  }

  /** Reads one component of a record. */
  interface ComponentReader {
    @Nullable Object read(Decoder in, long present, int depth);

    long readNumber(Decoder in, long present);
  }

  private final RecordClass record;
  private final List<Object> constants = new ArrayList<>();

  private RecordCompiler(RecordClass record) {
    this.record = record;
  }

  /** Compiles a writer of what a record's accessors show, given one for each component. */
  public static Writer writer(Class<?> record, List<? extends ComponentWriter> components) {
    var compiler = new RecordCompiler(RecordClass.of(record));
    return compiler.implement(
        Writer.class, code -> compiler.write(code, components, compiler.record::accessorHandle));
  }

  /** Compiles a writer of what a record holds, which an accessor might mask or round. */
  static Writer fieldWriter(RecordClass record, List<? extends ComponentWriter> components) {
    var compiler = new RecordCompiler(record);
    return compiler.implement(
        Writer.class, code -> compiler.write(code, components, record::fieldHandle));
  }

  static Reader reader(RecordClass record, List<? extends ComponentReader> components) {
    var compiler = new RecordCompiler(record);
    return compiler.implement(Reader.class, code -> compiler.read(code, components));
  }

  private void write(
      CodeBuilder code,
      List<? extends ComponentWriter> components,
      IntFunction<MethodHandle> getters) {
    int instance = code.parameterSlot(0);
    int out = code.parameterSlot(1);
    int depth = code.parameterSlot(2);
    code.lconst_0();
    for (int i = 0; i < components.size(); i++) {
      int index = i;
      MethodHandle accessor = withPlainTypes(getters.apply(index));
      load(code, components.get(index), ComponentWriter.class);
      load(code, accessor, MethodHandle.class).aload(instance);
      invoke(code, accessor, thrown -> record.cannotRead(index, thrown)).aload(out);
      if (accessor.type().returnType() == long.class) {
        call(code, ComponentWriter.class, "writeNumber").lor();
      } else {
        call(code.iload(depth), ComponentWriter.class, "write").lor();
      }
    }
    code.lreturn();
  }

  private void read(CodeBuilder code, List<? extends ComponentReader> components) {
    int in = code.parameterSlot(0);
    int present = code.parameterSlot(1);
    int depth = code.parameterSlot(2);
    MethodHandle constructor = withPlainTypes(record.constructorHandle());
    load(code, constructor, MethodHandle.class);
    for (int i = 0; i < components.size(); i++) {
      load(code, components.get(i), ComponentReader.class).aload(in).lload(present);
      if (constructor.type().parameterType(i) == long.class) {
        call(code, ComponentReader.class, "readNumber");
      } else {
        call(code.iload(depth), ComponentReader.class, "read");
      }
    }
    invoke(code, constructor, record::cannotConstruct).areturn();
  }

  /** The generated class cannot name an author's classes, which are private to another loader. */
  private static MethodHandle withPlainTypes(MethodHandle handle) {
    MethodType type = handle.type();
    return MethodHandles.explicitCastArguments(
        handle,
        methodType(
            plain(type.returnType()),
            type.parameterList().stream().map(RecordCompiler::plain).toArray(Class<?>[]::new)));
  }

  private static Class<?> plain(Class<?> type) {
    return type == int.class || type == long.class ? long.class : Object.class;
  }

  private CodeBuilder load(CodeBuilder code, Object constant, Class<?> type) {
    int index = constants.size();
    constants.add(constant);
    return code.ldc(
        DynamicConstantDesc.ofNamed(BSM_CLASS_DATA_AT, DEFAULT_NAME, describe(type), index));
  }

  /** Calls the author's code, whose handle and arguments are on the stack. */
  private CodeBuilder invoke(
      CodeBuilder code, MethodHandle handle, Function<Throwable, RuntimeException> explanation) {
    return code.trying(
        body -> body.invokevirtual(CD_MethodHandle, "invokeExact", describe(handle.type())),
        catches ->
            catches.catchingAll(handler ->
                call(load(handler, explanation, Function.class).swap(), Function.class, "apply")
                    .checkcast(CD_Throwable)
                    .athrow()));
  }

  private static CodeBuilder call(CodeBuilder code, Class<?> owner, String name) {
    for (Method method : owner.getMethods()) {
      if (method.getName().equals(name)) {
        return code.invokeinterface(describe(owner), name, describe(method));
      }
    }
    throw new IllegalArgumentException(owner + " has no method " + name);
  }

  /** Returns an instance of a new class, which has {@code body} for the interface's one method. */
  private <T> T implement(Class<T> contract, Consumer<CodeBuilder> body) {
    Method method = contract.getMethods()[0];
    byte[] bytes =
        ClassFile.of()
            .build(
                ClassDesc.of(contract.getPackageName(), record.name() + contract.getSimpleName()),
                type ->
                    type.withInterfaceSymbols(describe(contract))
                        .withMethodBody(INIT_NAME, MTD_void, 0, RecordCompiler::callSuper)
                        .withMethodBody(
                            method.getName(), describe(method), ClassFile.ACC_PUBLIC, body));
    try {
      Class<?> compiled =
          MethodHandles.lookup()
              .defineHiddenClassWithClassData(bytes, constants, true)
              .lookupClass();
      return contract.cast(compiled.getDeclaredConstructor().newInstance());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot compile a codec for " + record.name(), e);
    }
  }

  private static void callSuper(CodeBuilder code) {
    code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_();
  }

  private static ClassDesc describe(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }

  private static MethodTypeDesc describe(Method method) {
    return describe(methodType(method.getReturnType(), method.getParameterTypes()));
  }

  private static MethodTypeDesc describe(MethodType type) {
    return type.describeConstable().orElseThrow();
  }
}
