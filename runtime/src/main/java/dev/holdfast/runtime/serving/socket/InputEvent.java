package dev.holdfast.runtime.serving.socket;

import dev.holdfast.runtime.app.BadRequest;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.ExternalEvent;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.reply.Interim;
import java.util.Arrays;

/**
 * One input at its object's owner. It runs only if it is its session's next, so one that is refused
 * or must wait holds back all that follow. The entry node then sends them again.
 */
record InputEvent(
    ShardSockets shard, OwnerSession session, InputBatch batch, long number, Input input)
    implements ExternalEvent {
  private static final int INVALID_DATA = 1007;
  private static final int INTERNAL_ERROR = 1011;
  private static final int TRY_AGAIN_LATER = 1013;
  private static final int UPGRADED = 101;

  /** Each {@code char} may take three bytes. */
  private static final int REASON_LENGTH_MAX = ObjectSockets.REASON_BYTES_MAX / 3;

  @Override
  public void run(Turn turn) {
    if (!session.stream.keepsUp() || !isNext(turn)) {
      return;
    }
    try {
      switch (input) {
        case Input.Open(ObjectRequest request) -> open(turn, request);
        case Input.Data data -> receive(turn, data);
        case Input.Close(long socket) -> begin(turn).forget(idOf(socket));
      }
    } catch (BadRequest e) {
      turn.undo();
      reject(turn, Problems.badRequest(e.detail()), INVALID_DATA, shorten(e.detail()));
    }
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {
    if (isNext(turn)) {
      reject(
          turn,
          Problems.HANDLER_FAILED,
          INTERNAL_ERROR,
          "The message failed, and changed nothing.");
    }
  }

  /** A message waits, but a handshake would hold up the sockets that are open. */
  @Override
  public void awaitAnotherJar(Turn turn, ApplicationException failure) {
    if (input instanceof Input.Open && isNext(turn)) {
      begin(turn).add(new Directive.Refuse(session.id, number, Problems.NEEDS_ANOTHER_JAR));
    }
  }

  @Override
  public void refused(Refusal reason) {
    // The receipt for its batch falls short of it.
  }

  @Override
  public Label label() {
    return switch (input) {
      case Input.Open(ObjectRequest request) ->
          new Label("socket open", "GET " + request.path(), request.target().hashCode());
      case Input.Data data ->
          new Label("socket message", "a socket's message", Arrays.hashCode(data.payload()));
      case Input.Close _ -> Label.NONE;
    };
  }

  @Override
  public int weightBytes() {
    return input.weightBytes();
  }

  private boolean isNext(Turn turn) {
    SocketRows.Session stored = new SocketRows(turn.state()).session(session.id);
    long handled = Math.max(session.committed, batch.acknowledged());
    return shard.owesStream(batch, stored)
        && (stored == null || !stored.hasEnded())
        && number == Math.max(handled, stored == null ? 0 : stored.handled()) + 1;
  }

  private SocketTurn begin(Turn turn) {
    SocketTurn sockets = SocketTurn.of(turn, shard);
    sockets.handle(this);
    return sockets;
  }

  private void open(Turn turn, ObjectRequest request) {
    if (shard.refusesWrites(turn)) {
      reject(turn, Problems.overloaded(Refusal.BACKLOGGED), TRY_AGAIN_LATER, "");
      return;
    }
    SocketTurn sockets = begin(turn);
    Response response = turn.application().router().invoke(turn.instance().object(), request);
    SocketId accepted = sockets.accepted();
    if (accepted != null && response.status() == UPGRADED) {
      sockets.addFirst(
          new Directive.Accept(session.id, number, accepted.number(), response.headers()));
    } else if (accepted != null || response.status() == UPGRADED || Interim.is(response)) {
      throw new IllegalStateException(
          "the handler of a socket's route must return the socket that it accepts, or refuse now");
    } else if (response.body().length > EntrySocket.MESSAGE_BYTES_MAX) {
      throw new IllegalStateException("the refusal of a socket is too large");
    } else {
      sockets.addFirst(new Directive.Refuse(session.id, number, response));
    }
  }

  private void receive(Turn turn, Input.Data data) {
    SocketId socket = idOf(data.socket());
    if (!new SocketRows(turn.state()).isOpen(socket)) {
      var _ = begin(turn);
    } else if (!shard.refusesWrites(turn)) {
      var _ = begin(turn);
      ObjectSockets.of(turn).onMessage().accept(socket.toSocket(), data);
    }
  }

  private void reject(Turn turn, Response response, int code, String reason) {
    SocketTurn sockets = begin(turn);
    switch (input) {
      case Input.Open _ -> sockets.add(new Directive.Refuse(session.id, number, response));
      case Input.Data data -> sockets.close(idOf(data.socket()), code, reason);
      case Input.Close(long socket) -> sockets.forget(idOf(socket));
    }
  }

  private SocketId idOf(long socket) {
    return new SocketId(session.id, socket);
  }

  private static String shorten(String detail) {
    boolean isAscii = detail.chars().allMatch(it -> it < 0x80);
    int lengthMax = isAscii ? ObjectSockets.REASON_BYTES_MAX : REASON_LENGTH_MAX;
    return detail.substring(0, Math.min(detail.length(), lengthMax));
  }
}
