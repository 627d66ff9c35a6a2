package dev.holdfast.api;

/**
 * An object's two-way WebSockets, which clients open at a {@linkplain ObjectType#socket route}. For
 * a crowd that only watches, a {@link Feed} costs the object less.
 *
 * <p>A socket stays on the node that its client connected to, and outlives any change of owner.
 * Opening it, each of its messages and its close are turns, in that order.
 *
 * <ul>
 *   <li><b>A turn that writes takes effect once.</b> What it sends is saved with it, and reaches
 *       each socket that stays open once and in order. That holds for any turn, such as a timer's.
 *   <li><b>A turn that writes nothing costs no disk write.</b> If the owner changes or a link
 *       between nodes breaks, it may run again, and what it sends may be lost or arrive twice.
 *   <li>Every accepted socket's close is handled exactly once, whoever closed it. If its node dies,
 *       that takes up to 20 seconds. Time without an owner or a majority adds to that if it lasts
 *       over 15 seconds, or ends with a new owner. The last messages of a socket that is lost may
 *       be lost too.
 *   <li>If the handler of a message throws, its turn is undone and its socket is closed with 1011.
 *   <li>A client that sends faster than the object handles is slowed down. One that has 8 MiB left
 *       to read is disconnected, unless it soon gains ground and its node has memory to spare.
 *   <li>A socket is closed with 1013 after 20 seconds without a majority, and with 1001 once its
 *       own node has been paused or cut off for ten.
 *   <li>Deleting the object closes its sockets with 1001, after all that was sent to them, and runs
 *       no handler for them.
 * </ul>
 *
 * <p>A message may have 1 MiB, and one turn may send 32 MiB. If the turn writes, what it sends
 * counts among its 4 MiB of writes. A {@code String} is sent as text, a {@code byte[]} as binary,
 * and any other value as JSON text.
 */
public interface Sockets {
  /**
   * Accepts the socket that this turn's request would open. Only the handler of a socket's route
   * may call this, and it must then return the result. To refuse, it returns any other reply.
   */
  Socket accept();

  /** Sends a message to one socket, unless that is closed. */
  void send(Socket socket, Object message);

  /** Sends a message to every open socket. The object's work does not grow with their number. */
  void sendToAll(Object message);

  /**
   * Closes a socket after what has been sent to it, unless it is closed already. None of its later
   * messages is handled, and its close is a later turn.
   *
   * @param code 1000 to 1003, 1007 to 1014, or 3000 to 4999
   * @param reason at most 123 bytes in UTF-8
   */
  void close(Socket socket, int code, String reason);
}
