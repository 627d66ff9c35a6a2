package dev.holdfast.api;

/**
 * Sends a {@link Message} or a {@link Question} to other objects, on any node.
 *
 * <p>A message is saved with its turn and sent only after that. It is handled exactly once, and all
 * that one object sends to another is handled in the order of sending. A message, a question and
 * its answer may each have 1 MiB.
 *
 * <p>A message whose handler keeps throwing is <em>parked</em> at its receiver until an operator
 * has it tried again. Holdfast never drops one by itself, though an operator can, with {@code
 * parked --drop}. Later messages from the same sender wait behind it, to keep their order; nothing
 * else does.
 *
 * @param <M> what is sent
 */
public interface Sender<M> {
  /** Sends {@code message} to the object whose id is {@code to}. */
  void send(String to, M message);
}
