/**
 * Everything that the author of an object imports.
 *
 * <p>An <b>object</b> is a type and an id. It needs no creating: it is loaded on first use, on the
 * one node that owns it, and dropped from memory when idle. Its class is plain Java, and declares
 * its state and its handlers in its constructor:
 *
 * {@snippet :
 * final class Turnstile {
 *   private final Counter visitors;
 *
 *   Turnstile(Context self) {
 *     visitors = self.counter("visitors");
 *   }
 *
 *   Reply enter(Request request) {
 *     return Reply.ok(visitors.next()); // leaves once the new count is saved
 *   }
 * }
 *
 * public final class Stadium implements Application {
 *   public void define(Definition app) {
 *     app.type("turnstile", Turnstile::new).post("/turnstiles/{id}/entries", Turnstile::enter);
 *   }
 * }
 * }
 *
 * <h2>Guarantees</h2>
 *
 * <ul>
 *   <li>A <b>turn</b> is one run of a handler: for a request, a message, a timer or the answer to a
 *       call. An object has one turn at a time, so its code needs no locks.
 *   <li>A turn is all or nothing. Its changes to state, its calls, messages and timers, and the
 *       reply remembered for its idempotency key are saved together or not at all.
 *   <li>Nothing that a turn sends through this API leaves the object until all that the turn wrote,
 *       or could have read, is on the disks of a majority of the object's replicas. The object does
 *       not wait for that: its next turn starts at once.
 *   <li>So whatever anyone has seen survives the loss of any minority of the replicas, and a
 *       request sees every turn whose effect anyone had seen before it was sent. Reads, refusals
 *       and errors wait like any other reply. Without a majority there is no answer but "try
 *       again".
 *   <li>A turn that nobody has heard of may be lost in a crash. Its message, timer or answer is
 *       then handled again, and its request may be: "exactly once" counts the turns that are saved.
 *   <li>A turn that throws leaves no trace, and the instance is discarded and constructed again. So
 *       an object may keep fields that it derives from its state, such as an index.
 *   <li>A saved turn is never replayed, so handlers need not be deterministic.
 *   <li>Nothing spans two objects: there is no transaction, snapshot or common order across them.
 * </ul>
 *
 * <h2>What is not gated</h2>
 *
 * <p><b>Raw I/O is not gated.</b> If a handler opens a socket, writes a file, logs a line or sets a
 * static field, the effect is visible at once, and the turn that caused it may still be lost. Use
 * {@link dev.holdfast.api.Calls} for anything that the outside world will act on.
 */
@NullMarked
package dev.holdfast.api;

import org.jspecify.annotations.NullMarked;
