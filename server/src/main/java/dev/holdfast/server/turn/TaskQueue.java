package dev.holdfast.server.turn;

import dev.holdfast.runtime.port.TurnTask;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that wait for a worker, in the order in which they are due. Most are due at once, and
 * those that {@linkplain TurnTask#canWait can wait} a little later. Any thread may use it.
 */
final class TaskQueue {
  /** Any further tasks are in a backlog, and so are due already. */
  private static final int PROMOTIONS_MAX = 128;

  private final Queue<Task> awaited = new ConcurrentLinkedQueue<>();
  private final Queue<Task> patient = new ConcurrentLinkedQueue<>();

  record Task(Runnable work, long dueAtNanos) {}

  void add(Runnable work, long patienceNanos) {
    boolean waits = patienceNanos > 0 && canWait(work);
    (waits ? patient : awaited)
        .add(new Task(work, System.nanoTime() + (waits ? patienceNanos : 0)));
  }

  /** Makes the tasks due that can no longer wait. */
  void promote() {
    if (patient.isEmpty()) {
      return;
    }
    Iterator<Task> each = patient.iterator();
    for (int left = PROMOTIONS_MAX; left > 0 && each.hasNext(); left--) {
      Task task = each.next();
      // Unlike the iterator's, this removal fails if a worker has just taken the task.
      if (!canWait(task.work) && patient.remove(task)) {
        add(task.work, 0);
      }
    }
  }

  boolean isEmpty() {
    return awaited.isEmpty() && patient.isEmpty();
  }

  @Nullable Task peek() {
    return isPatientFirst() ? patient.peek() : awaited.peek();
  }

  /** Returns the first task, even if it is not due yet. */
  @Nullable Runnable poll() {
    while (!isEmpty()) {
      Task task = isPatientFirst() ? patient.poll() : awaited.poll();
      if (task != null) {
        return task.work;
      }
    }
    return null;
  }

  private boolean isPatientFirst() {
    Task other = awaited.peek();
    Task first = patient.peek();
    return first != null && (other == null || first.dueAtNanos - other.dueAtNanos < 0);
  }

  private static boolean canWait(Runnable work) {
    return work instanceof TurnTask turns && turns.canWait();
  }
}
