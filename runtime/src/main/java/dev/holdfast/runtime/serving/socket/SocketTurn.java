package dev.holdfast.runtime.serving.socket;

import dev.holdfast.runtime.object.turn.Participant;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.serving.socket.SocketRows.Session;
import dev.holdfast.runtime.serving.socket.SocketRows.Summary;
import dev.holdfast.runtime.work.timer.ShardTimers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one turn does with its object's sockets. Only at the turn's end is it known whether it
 * writes, and so whether its input's number and its directives must be stored.
 */
final class SocketTurn implements Participant {
  /** A turn that writes has a lower limit, since what it sends is among its writes. */
  private static final int SENT_BYTES_MAX = 32 << 20;

  private final Turn turn;
  private final ShardSockets shard;
  private final SocketRows rows;
  private final List<Directive> directives = new ArrayList<>(2);
  private @Nullable InputEvent input;
  private @Nullable SocketId accepted;
  private int sentBytes;
  private boolean deletes;

  /** The instance that knows it is gone by the end of a turn that deletes its object. */
  private @Nullable String familyOfDeleted;

  private SocketTurn(Turn turn, ShardSockets shard) {
    this.turn = turn;
    this.shard = shard;
    rows = new SocketRows(turn.state());
  }

  /** Returns that of the present turn, which must be allowed to write. */
  static SocketTurn of(Turn turn, ShardSockets shard) {
    turn.state().requireWritable();
    return turn.participant() instanceof SocketTurn enlisted
        ? enlisted
        : turn.enlist(new SocketTurn(turn, shard));
  }

  /** Makes this the turn that handles an input. */
  void handle(InputEvent event) {
    input = event;
  }

  SocketId accept() {
    if (input == null || !(input.input() instanceof Input.Open) || accepted != null) {
      throw new IllegalStateException("only the handler of a socket's route may accept, and once");
    }
    accepted = new SocketId(input.session().id, rows.summary().last() + 1);
    rows.setOpen(accepted, true);
    return accepted;
  }

  @Nullable SocketId accepted() {
    return accepted;
  }

  void send(Directive.Send message) {
    if (message.weightBytes() > SENT_BYTES_MAX - sentBytes) {
      throw new IllegalStateException("a turn may send " + SENT_BYTES_MAX + " bytes to sockets");
    }
    sentBytes += message.weightBytes();
    add(message);
  }

  void add(Directive directive) {
    directives.add(directive);
  }

  /** Adds the answer to a handshake, which must come before anything is sent to its socket. */
  void addFirst(Directive directive) {
    directives.addFirst(directive);
  }

  /** Closes a socket, if it is open, and tells its entry node. */
  void close(SocketId socket, int code, String reason) {
    if (forget(socket)) {
      add(new Directive.Close(socket.session(), socket.number(), code, reason));
    }
  }

  /**
   * Returns whether a socket was open. Its close is then a timer, so that it is handled once, and
   * tried again or parked if its handler throws.
   */
  boolean forget(SocketId socket) {
    if (!rows.isOpen(socket)) {
      return false;
    }
    turn.state()
        .runEngine(() -> {
          rows.setOpen(socket, false);
          ShardTimers.family(turn, family()).set(socket.toSocket().id(), Duration.ZERO, List.of());
        });
    return true;
  }

  void delete() {
    deletes = true;
    if (input != null) {
      familyOfDeleted = family();
    }
  }

  @Override
  public void prepare() {
    long number = 0;
    if (deletes) {
      add(new Directive.End());
    }
    if (turn.state().hasWrites()) {
      storeInput();
      number = storeDirectives();
    }
    if (deletes) {
      rows.endAll();
      rows.setHasRemains(shard.mayBequeath() && rows.summary().sessions() > 0);
    }
    var delivery = new Delivery(number, directives);
    OwnerSession from = input == null ? null : input.session();
    long handled = input == null ? 0 : input.number();
    shard.emit(turn, new Release.Turned(turn.address(), delivery, from, handled));
  }

  @Override
  public void committed() {
    if (input != null) {
      input.session().committed = input.number();
    }
  }

  private void storeInput() {
    if (input == null) {
      return;
    }
    long id = input.session().id;
    Session session = rows.session(id);
    if (session == null) {
      Summary summary = rows.summary();
      String family = family();
      EntryRun entry = shard.mayBequeath() ? input.session().entry : null;
      session = new Session(id, summary.last() + 1, shard.timeline(), 0, false, 0, entry);
      addFirst(new Directive.Born(id, session.birth()));
      rows.put(new Summary(family, summary.sessions() + 1, summary.trimmed(), summary.last()));
    }
    rows.put(session.handling(input.number()));
  }

  /** Returns their number, or 0 if there is nothing to store or nobody to store it for. */
  private long storeDirectives() {
    Summary summary = directives.isEmpty() ? Summary.NONE : rows.summary();
    if (summary.sessions() == 0) {
      return 0;
    }
    Sweep.schedule(turn, summary);
    long number = summary.last() + 1;
    rows.put(new Delivery(number, directives));
    rows.put(new Summary(summary.family(), summary.sessions(), summary.trimmed(), number));
    return number;
  }

  /** It is stored, since a turn whose constructor has thrown must still close its socket. */
  private String family() {
    if (familyOfDeleted != null) {
      return familyOfDeleted;
    }
    Summary summary = rows.summary();
    return summary.sessions() > 0 ? summary.family() : ObjectSockets.of(turn).family();
  }
}
