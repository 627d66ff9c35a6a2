package dev.holdfast.codec;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.net.URL;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Tells whether a record's constructor does only what the compiler's own does. Such a record reads
 * back as it was written, so no value of it needs to be tried.
 */
final class PlainRecords {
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
    return codeOf(file, ConstantDescs.INIT_NAME, constructorType).equals(constructor);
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
      case FieldInstruction field -> field.opcode() + " " + field.name().stringValue();
      case InvokeInstruction call ->
          "call " + call.owner().asInternalName() + "." + call.name().stringValue();
      case ReturnInstruction _ -> "return";
      default -> instruction.opcode().name();
    };
  }
}
