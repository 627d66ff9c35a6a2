package dev.holdfast.server.http;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connection. Its reads are served side by side. Answers leave in order. */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger log = LoggerFactory.getLogger(HttpConnection.class);
  private static final Response TOO_SLOW =
      Problems.of(408, "too_slow", "The request took too long to arrive.");

  /** Moving costs about as much as a request, so a connection must first show that it is reused. */
  private static final int ANSWERS_UNTIL_ESTABLISHED = 2;

  /** After so many requests in a row, no more is read until its thread gives it a turn. */
  private static final int REQUESTS_UNTIL_YIELD = 16;

  private final ClientSocket socket;
  private final Valve valve = new Valve(this);
  private final HttpLimits limits;
  private final int serial;
  private final Line line;
  private RequestReader reader;
  private HttpThread thread;
  private boolean detached;
  private long heldBytes;
  private boolean awaitingFlush;
  private boolean lastRequestRead;

  /** What follows a WebSocket's handshake is not HTTP to a proxy, whatever the answer is. */
  private boolean handshakeRead;

  /** Nothing more will be written. */
  private boolean finished;

  private boolean gone;
  private boolean touchedSinceTick;
  private int requestsInARow;
  private long answers;
  private long waitedNanos;

  HttpConnection(HttpThread thread, SocketChannel channel, int serial, HttpLimits limits) {
    this.thread = thread;
    this.limits = limits;
    this.serial = serial;
    reader = new RequestReader(this, limits);
    socket = new ClientSocket(channel, reader, this);
    line = new Line(limits.pipelineDepthMax());
  }

  void open() {
    socket.open(valve);
  }

  void onRequest(HttpRequest head, byte[] body, int weightBytes) {
    if (line.isFull(budget())) {
      refuse(Problems.OVERLOADED);
      return;
    }
    waitedNanos = 0;
    hold(weightBytes);
    var exchange = new Exchange(this, head, body, weightBytes);
    line.add(exchange);
    if (++requestsInARow == REQUESTS_UNTIL_YIELD) {
      thread.awaitTurn(this);
    }
    if (!HttpUtil.isKeepAlive(head) || thread.isDraining()) {
      readNoMore();
    } else if (exchange.isHandshake()) {
      handshakeRead = true;
      reader.stop();
    }
    serveWaiting();
  }

  /** Answers what could not be read as a request, after those that could, and then closes. */
  void refuse(Response problem) {
    var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, reader.method(), "/");
    readNoMore();
    var refused = new Exchange(this, head, RequestReader.NO_BODY, 0);
    line.add(refused);
    refused.respond(problem);
  }

  /** Whether its thread has time for the bytes that have just come. */
  boolean mayRead() {
    return !detached && (!awaitsTurn() || thread.isNextInTurn(this)) && thread.hasTimeToRead();
  }

  boolean awaitsTurn() {
    return requestsInARow >= REQUESTS_UNTIL_YIELD;
  }

  void takeTurn() {
    requestsInARow = 0;
    if (!valve.isShut() || mayRead()) {
      readOn();
    }
    flushLater();
  }

  boolean isDetached() {
    return detached;
  }

  /** The valve has kept bytes for the next thread. */
  void onHeldBack() {
    socket.setReading(false);
    thread.keepWithinBudget();
    resettleIfAtRest();
  }

  /** The reader has finished with the bytes of one read. */
  void onRead() {
    renewReader();
    thread.keepWithinBudget();
  }

  /** Behind other requests there is no place for it, and the client will send its body anyway. */
  void inviteBody() {
    if (line.isEmpty()) {
      socket.inviteBody();
    }
  }

  /** Returns what will be sent: {@code answer}, unless there is no memory to keep it in. */
  HttpAnswer onAnswered(HttpAnswer answer) {
    HttpAnswer kept =
        budget().allows(answer.sizeBytes()) ? answer : HttpAnswer.of(Problems.UNAVAILABLE);
    hold(kept.sizeBytes());
    flushLater();
    return kept;
  }

  void flushLater() {
    if (!awaitingFlush && !finished && !detached) {
      awaitingFlush = true;
      thread.flushLater(this);
    }
  }

  void flush() {
    awaitingFlush = false;
    if (gone) {
      return;
    }
    serveWaiting();
    while (!finished && line.isServing() && socket.isWritable()) {
      Exchange next = line.first();
      HttpAnswer answer = next.answer();
      if (answer == null) {
        Consumer<Channel> successor = next.successor();
        if (successor != null) {
          valve.open();
          socket.handTo(successor, lastRequestRead);
          return;
        }
        break;
      }
      line.removeFirst();
      lastRequestRead |= handshakeRead && line.isEmpty();
      write(next, answer);
      serveWaiting();
    }
    socket.flush();
    if (line.isEmpty() && !awaitsTurn()) {
      requestsInARow = 0;
    }
    // The order of idleness need be no finer than a tick, and moving in it costs cache misses.
    if (!touchedSinceTick) {
      touchedSinceTick = true;
      thread.touch(this);
    }
    if (lastRequestRead && line.isEmpty() && !finished) {
      hangUp();
    }
    resettleIfAtRest();
  }

  String clientAddress() {
    return socket.clientAddress();
  }

  boolean leadsToMember() {
    return socket.leadsToMember();
  }

  int serial() {
    return serial;
  }

  MemoryBudget budget() {
    return thread.budget();
  }

  /** Whether it is between two requests, so past any TLS handshake, and more are likely. */
  boolean isEstablished() {
    return answers >= ANSWERS_UNTIL_ESTABLISHED && !reader.isMidRequest();
  }

  /** Whether it has brought bytes for which its thread had no time. */
  boolean isHeldBack() {
    return valve.isShut();
  }

  /** Whether it may move to another thread: this one holds no request, answer or flush of it. */
  boolean isAtRest() {
    return !detached
        && !gone
        && line.isEmpty()
        && heldBytes == 0
        && !awaitingFlush
        && !awaitsTurn()
        && (!finished || valve.isShut());
  }

  /**
   * Takes the socket and its charge off its thread, and then runs {@code done} if it is still open.
   */
  void detach(Runnable done) {
    detached = true;
    socket
        .leaveThread()
        .addListener(_ -> {
          if (!gone && socket.isOpen()) {
            budget().giveBack(chargedBytes());
            done.run();
          }
        });
  }

  /** Call it on {@code home}. */
  void attach(HttpThread home) {
    thread = home;
    detached = false;
    budget().take(chargedBytes());
    socket.joinThread(home.loop());
    readOn();
    flushLater();
  }

  /** What it holds of its thread's budget. */
  long chargedBytes() {
    return heldBytes + reader.chargedBytes() + valve.chargedBytes();
  }

  /** Whether the client owes the rest of a request, the reading of an answer, or its goodbye. */
  boolean isStalled() {
    return finished
        || !socket.isWritable()
        || (line.isEmpty() && (heldBytes > 0 || (chargedBytes() > 0 && !isLeftUnread())));
  }

  /** Whether it may be closed for a newcomer. A client between two requests gets a moment. */
  boolean isIdle() {
    return !detached
        && ((line.isEmpty() && !isLeftUnread()) || isStalled())
        && (answers == 0 || waitedNanos > HttpThread.TICK_NANOS);
  }

  /** Closes it, and frees what it holds at once, which Netty would do only after this burst. */
  void evict() {
    reader.stop();
    renewReader();
    end();
    socket.abort();
  }

  /** Ends a pipeline at its first request, whose answer tells the client to send the rest again. */
  void shorten() {
    if (line.hasSeveral()) {
      readNoMore();
      renewReader();
      hold(-line.dropAllButFirst());
    }
  }

  /** Only time spent waiting for the client counts against it. */
  void tick(long elapsedNanos, Duration timeout) {
    touchedSinceTick = false;
    if (valve.isShut()) {
      resettleIfAtRest(); // No flush follows when a slow client takes the last of an answer.
    }
    boolean waitsForUs = !line.isEmpty() || isLeftUnread();
    boolean owesUs = isStalled() || (!waitsForUs && reader.isMidRequest());
    if (!owesUs && waitsForUs) {
      return;
    }
    waitedNanos += elapsedNanos;
    if (owesUs && waitedNanos > timeout.toNanos()) {
      if (finished || heldBytes > 0) {
        evict();
      } else {
        refuse(TOO_SLOW);
        renewReader();
      }
    } else if (!owesUs && waitedNanos > thread.idleNanosMax()) {
      hangUp();
    }
  }

  /** The first byte of a request starts the clock on it. */
  void onRequestBegun() {
    if (line.isEmpty() && heldBytes == 0) {
      waitedNanos = 0;
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    flushLater();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      line.clientClosed();
      readNoMore();
      if (finished) {
        hangUp();
      }
      flushLater();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      log.warn("Closing the connection from {}", context.channel().remoteAddress(), cause);
    }
    socket.close();
  }

  /** The channel has closed, or has been given away. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    end();
  }

  /** Answers the requests in hand with 503, and then closes. */
  void giveUp() {
    if (!line.isEmpty()) {
      readNoMore();
      line.answerRest(Problems.UNAVAILABLE);
    }
  }

  /** Whether all that will ever be written has reached the client. */
  boolean isDone() {
    return finished && socket.hasDeliveredAll();
  }

  private void end() {
    if (!gone) {
      finished = true;
      gone = true;
      valve.discard();
      reader.retire();
      line.abandon();
      budget().giveBack(heldBytes);
      thread.forget(this);
    }
  }

  private boolean isLeftUnread() {
    return valve.isShut() || awaitsTurn();
  }

  private void readOn() {
    valve.open();
    socket.setReading(!line.hasWaiting());
  }

  private void renewReader() {
    if (reader.isWornOut() && !gone) {
      reader = reader.successor(limits);
      socket.replaceReader(reader);
    }
  }

  private void serveWaiting() {
    while (!finished && line.canAdmit(budget()) && socket.isWritable()) {
      Exchange next = line.admit();
      if (next.answer() == null) {
        thread.serve(next);
      }
    }
    if (!finished) {
      // Nothing is kept of what follows a handshake, and only reading shows that its client has
      // left.
      socket.setReading((handshakeRead || !line.hasWaiting()) && !isLeftUnread());
    }
  }

  private void resettleIfAtRest() {
    if (isAtRest()) {
      thread.resettle(this);
    }
  }

  private void write(Exchange exchange, HttpAnswer answer) {
    waitedNanos = 0;
    answers++;
    if (answer.status() == HttpResponseStatus.TOO_MANY_REQUESTS.code()) {
      thread.onRefusal();
    }
    long bytes = (long) exchange.weightBytes() + answer.sizeBytes();
    socket
        .write(exchange, answer, lastRequestRead && line.isEmpty())
        .addListener(_ -> hold(-bytes));
  }

  private void hold(long bytes) {
    if (!gone) {
      heldBytes += bytes;
      budget().take(bytes);
    }
  }

  private void readNoMore() {
    lastRequestRead = true;
    reader.stop();
  }

  private void hangUp() {
    finished = true;
    waitedNanos = 0;
    reader.stop();
    socket.hangUp();
  }
}
