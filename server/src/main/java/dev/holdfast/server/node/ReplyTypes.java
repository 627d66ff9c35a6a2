package dev.holdfast.server.node;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.holdfast.api.Reply;
import dev.holdfast.json.Json;
import java.io.IOException;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A route declares no type for its reply, so this finds what a jar's code passes to {@link Reply}.
 * What it cannot see, such as the elements of a list, fails its turn.
 */
final class ReplyTypes {
  private static final ClassDesc REPLY = ClassDesc.of(Reply.class.getName());

  private ReplyTypes() {}

  /**
   * Names a type that has annotations for another Jackson than the node's, in a sentence that lacks
   * its subject.
   */
  static Optional<String> flawIn(Path jar, ClassLoader classes) throws IOException {
    var bodies = new LinkedHashSet<ClassDesc>();
    OwnClasses.forEachIn(
        jar,
        model -> model.methods().forEach(it -> it.code().ifPresent(code -> collect(code, bodies))));
    for (ClassDesc body : bodies) {
      try {
        Json.requireOwnAnnotations(Class.forName(nameOf(body), false, classes));
      } catch (ClassNotFoundException | LinkageError | TypeNotPresentException _) {
        // It may belong to an optional library.
      } catch (IllegalArgumentException refusal) {
        return Optional.of("may not be deployed, since it replies with " + refusal.getMessage());
      }
    }
    return Optional.empty();
  }

  private static void collect(CodeModel code, Set<ClassDesc> bodies) {
    var locals = new HashMap<Integer, ClassDesc>();
    ClassDesc top = CD_Object;
    for (CodeElement element : code) {
      if (element instanceof InvokeInstruction call
          && takesBody(call)
          && top.isClassOrInterface()) {
        bodies.add(top);
      } else if (element instanceof StoreInstruction store) {
        locals.put(store.slot(), top);
      }
      top =
          switch (element) {
            case InvokeInstruction it when it.name().equalsString(INIT_NAME) ->
                it.owner().asSymbol();
            case InvokeInstruction it -> it.typeSymbol().returnType();
            case FieldInstruction it -> it.typeSymbol();
            case TypeCheckInstruction it when it.opcode() == Opcode.CHECKCAST ->
                it.type().asSymbol();
            case LoadInstruction it -> locals.getOrDefault(it.slot(), CD_Object);
            case Instruction _ -> CD_Object;
            default -> top;
          };
    }
  }

  private static boolean takesBody(InvokeInstruction call) {
    return call.opcode() == Opcode.INVOKESTATIC
        && call.owner().asSymbol().equals(REPLY)
        && call.typeSymbol().parameterList().equals(List.of(CD_Object));
  }

  private static String nameOf(ClassDesc type) {
    String descriptor = type.descriptorString();
    return descriptor.substring(1, descriptor.length() - 1).replace('/', '.');
  }
}
