package dev.holdfast.server.turn;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.attribute.StackMapFrameInfo;
import java.lang.classfile.attribute.StackMapFrameInfo.ObjectVerificationTypeInfo;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Has one method tell {@link Overflows} of an overflow before it runs a {@code finally}, leaves a
 * {@code synchronized} block, or ends. Each of those gets a handler that notes it and throws it on.
 * The note cannot go into their own handlers, which cover themselves, and would then not compile.
 */
final class OverflowNotes {
  private static final ClassDesc OVERFLOW = ClassDesc.of(StackOverflowError.class.getName());
  private static final ClassDesc OVERFLOWS = ClassDesc.of(Overflows.class.getName());

  private final CodeModel code;
  private final CodeBuilder out;
  private final Map<Label, Label> notesByHandler = new LinkedHashMap<>();

  OverflowNotes(CodeModel code, CodeBuilder out) {
    this.code = code;
    this.out = out;
  }

  /** Call it before each entry of the exception table is copied. */
  void before(ExceptionCatch entry) {
    if (entry.catchType().isEmpty() && !entry.tryStart().equals(entry.handler())) {
      Label note = notesByHandler.computeIfAbsent(entry.handler(), _ -> out.newLabel());
      out.exceptionCatch(entry.tryStart(), entry.tryEnd(), note, OVERFLOW);
    }
  }

  /** Call it after the last instruction. It adds its handlers' frames to the method's. */
  void finish(List<StackMapFrameInfo> frames) {
    Label end = out.newBoundLabel();
    for (StackMapFrameInfo frame : List.copyOf(frames)) {
      Label note = notesByHandler.get(frame.target());
      if (note != null) {
        frames.add(StackMapFrameInfo.of(note, frame.locals(), frame.stack()));
      }
    }
    notesByHandler.forEach((handler, note) -> {
      noteAt(note);
      out.exceptionCatchAll(note, out.newBoundLabel(), handler);
    });
    // No one frame fits the whole of a constructor.
    if (!code.parent().orElseThrow().methodName().equalsString(INIT_NAME)
        && code.elementStream().anyMatch(InvokeInstruction.class::isInstance)) {
      Label note = out.newLabel();
      noteAt(note);
      out.exceptionCatch(out.startLabel(), end, note, OVERFLOW);
      frames.add(
          StackMapFrameInfo.of(note, List.of(), List.of(ObjectVerificationTypeInfo.of(OVERFLOW))));
    }
  }

  private void noteAt(Label label) {
    out.labelBinding(label).getstatic(OVERFLOWS, "present", OVERFLOWS);
    out.iconst_1().putfield(OVERFLOWS, "seen", CD_boolean).athrow();
  }
}
