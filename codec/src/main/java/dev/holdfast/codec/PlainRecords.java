package dev.holdfast.codec;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.net.URL;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Tells whether a record's constructor does only what the compiler's own does, but for a few common
 * steps that leave their own results alone. Such a record reads back as it was written, so no value
 * of it needs to be tried.
 */
final class PlainRecords {
  /** Refusing a null, putting a constant in its place, and copying a list. */
  private static final Pattern SETTLED_STEP =
      Pattern.compile(
          """
          load \\d+;(constant;)?call java/util/Objects.requireNonNull;POP;\
          |load (\\d+);(constant;call java/util/Objects.requireNonNullElse;CHECKCAST\
          |call java/util/List.copyOf);store \\2;\
          """);

  private PlainRecords() {}

  /** Returns false too if the record's class file cannot be read. */
  static boolean isPlain(Class<?> record) {
    return classFileShows(record, file -> isPlain(record, file));
  }

  /** Returns whether each accessor is known to return just its field. */
  static boolean hasPlainAccessors(Class<?> record) {
    return classFileShows(
        record,
        file ->
            Arrays.stream(record.getRecordComponents())
                .allMatch(it ->
                    codeOf(file, it.getName(), MethodType.methodType(it.getType()))
                        .equals(List.of("load 0", "GETFIELD " + it.getName(), "return"))));
  }

  private static boolean classFileShows(Class<?> record, Predicate<ClassModel> test) {
    URL url = record.getResource("/" + record.getName().replace('.', '/') + ".class");
    if (url == null) {
      return false;
    }
    try (InputStream file = url.openStream()) {
      return test.test(ClassFile.of().parse(file.readAllBytes()));
    } catch (IOException | IllegalArgumentException _) {
      return false;
    }
  }

  private static boolean isPlain(Class<?> record, ClassModel file) {
    var constructor = new ArrayList<>(List.of("load 0", "call java/lang/Record.<init>"));
    MethodType constructorType = MethodType.methodType(void.class);
    int slot = 1;
    for (RecordComponent component : record.getRecordComponents()) {
      String name = component.getName();
      constructor.addAll(List.of("load 0", "load " + slot, "PUTFIELD " + name));
      constructorType = constructorType.appendParameterTypes(component.getType());
      slot += TypeKind.from(component.getType()).slotSize();
    }
    constructor.add("return");
    String code = String.join(";", codeOf(file, ConstantDescs.INIT_NAME, constructorType));
    return SETTLED_STEP.matcher(code).replaceAll("").equals(String.join(";", constructor));
  }

  private static List<String> codeOf(ClassModel file, String name, MethodType type) {
    return file.methods().stream()
        .filter(method -> method.methodName().equalsString(name))
        .filter(method -> method.methodType().equalsString(type.descriptorString()))
        .flatMap(method -> method.code().stream())
        .flatMap(CodeModel::elementStream)
        .filter(Instruction.class::isInstance)
        .map(instruction -> describe((Instruction) instruction))
        .toList();
  }

  private static String describe(Instruction instruction) {
    return switch (instruction) {
      case LoadInstruction load -> "load " + load.slot();
      case StoreInstruction store -> "store " + store.slot();
      case ConstantInstruction _ -> "constant";
      case FieldInstruction field -> field.opcode() + " " + field.name().stringValue();
      case InvokeInstruction call ->
          "call " + call.owner().asInternalName() + "." + call.name().stringValue();
      case ReturnInstruction _ -> "return";
      default -> instruction.opcode().name();
    };
  }
}
