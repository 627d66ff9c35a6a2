package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.parking.Notice;
import java.util.Objects;
import java.util.function.BiConsumer;

/** Retries and drops the answers that an object has parked. Their calls stay open meanwhile. */
public final class ParkedAnswers {
  private ParkedAnswers() {}

  /** Within a turn: runs an answer's handler. If it proves unreadable, its call is sent again. */
  public static void retry(Turn turn, Notice notice) {
    withCall(
        turn,
        notice,
        (lane, call) -> {
          try {
            lane.answer(call, Trouble.of(call.entry()).answer());
          } catch (UnreadableAnswerException _) {
            lane.askAgain(call);
          }
        });
  }

  /** Within a turn: ends an answer's call without running its handler. */
  public static void drop(Turn turn, Notice notice) {
    withCall(turn, notice, CallLane::end);
  }

  public static Notice noticeOf(LaneName lane, ItemNumber number, StoredCall call, String reason) {
    return new Notice(Notice.Kind.ANSWER, call.label(lane), subjectOf(lane, number), 1, reason);
  }

  static boolean hasNotice(Turn turn, PendingCall call) {
    Notice notice = Notice.find(turn, call.label().name());
    return notice != null
        && notice.subject().equals(subjectOf(call.caller().name(), call.number()));
  }

  private static String subjectOf(LaneName lane, ItemNumber number) {
    return lane.text() + " " + number.ownership() + " " + number.count();
  }

  private static void withCall(Turn turn, Notice notice, BiConsumer<CallLane, PendingCall> action) {
    String[] parts = notice.subject().split(" ", 3);
    CallLane lane = CallLane.of(turn, parts[0]);
    var number = new ItemNumber(Long.parseLong(parts[1]), Long.parseLong(parts[2]));
    action.accept(
        lane, Objects.requireNonNull(lane.rows().find(number), "a parked answer is missing"));
  }
}
