package dev.holdfast.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.server.http.Answer.Persistence;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connection. Its requests are served side by side, and answered in their order. */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger log = LoggerFactory.getLogger(HttpConnection.class);
  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);
  private static final int WAITING_MAX_WHEN_SPENT = 4;
  private static final Response TOO_SLOW =
      Problems.of(408, "too_slow", "The request took too long to arrive.");

  private final SocketChannel channel;
  private final HttpLimits limits;
  private final int serial;
  private final RequestReader reader;
  private final Deque<Exchange> serving = new ArrayDeque<>(4);

  /** Read, but beyond the pipeline's depth. Nothing more is read while there are any. */
  private final Deque<Exchange> waiting = new ArrayDeque<>(1);

  private HttpThread thread;
  private boolean detached;
  private long heldBytes;
  private boolean awaitingFlush;
  private boolean lastRequestRead;

  /** Nothing more will be written. */
  private boolean finished;

  private boolean gone;
  private long waitedNanos;

  HttpConnection(HttpThread thread, SocketChannel channel, int serial, HttpLimits limits) {
    this.thread = thread;
    this.channel = channel;
    this.limits = limits;
    this.serial = serial;
    this.reader = new RequestReader(this, limits);
  }

  void open() {
    channel.config().setAllowHalfClosure(true);
    channel.pipeline().addLast(reader, this);
  }

  void onRequest(HttpRequest head, byte[] body, int weightBytes) {
    // Reading has been turned off by now, but one read can bring thousands of small requests.
    if (budget().isSpent() && waiting.size() >= WAITING_MAX_WHEN_SPENT) {
      refuse(Problems.OVERLOADED);
      return;
    }
    waitedNanos = 0;
    hold(weightBytes);
    waiting.add(new Exchange(this, head, body, weightBytes));
    if (!HttpUtil.isKeepAlive(head) || thread.isDraining()) {
      readNoMore();
    }
    serveWaiting();
  }

  /** Answers what could not be read as a request, after those that could, and then closes. */
  void refuse(Response problem) {
    readNoMore();
    var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
    var refused = new Exchange(this, head, RequestReader.NO_BODY, 0);
    waiting.add(refused);
    refused.respond(problem);
  }

  /** Behind other requests there is no place for it, and the client will send its body anyway. */
  void inviteBody() {
    if (isIdle()) {
      channel.writeAndFlush(Unpooled.wrappedBuffer(CONTINUE));
    }
  }

  /** Returns what will be sent: {@code answer}, unless there is no memory to keep it in. */
  Answer onAnswered(Answer answer) {
    Answer kept = budget().allows(answer.body().length) ? answer : Answer.of(Problems.UNAVAILABLE);
    hold(kept.body().length);
    flushLater();
    return kept;
  }

  void flushLater() {
    if (!awaitingFlush && !finished) {
      awaitingFlush = true;
      thread.flushLater(this);
    }
  }

  void flush() {
    awaitingFlush = false;
    serveWaiting();
    while (!finished && !serving.isEmpty() && channel.isWritable()) {
      Exchange next = serving.getFirst();
      Answer answer = next.answer();
      if (answer == null) {
        Consumer<Channel> successor = next.successor();
        if (successor != null) {
          handTo(successor);
          return;
        }
        break;
      }
      serving.removeFirst();
      write(next, answer);
      serveWaiting();
    }
    channel.flush();
    if (lastRequestRead && isIdle() && !finished) {
      hangUp();
    } else if (isAtRest()) {
      thread.resettle(this);
    }
  }

  int serial() {
    return serial;
  }

  MemoryBudget budget() {
    return thread.budget();
  }

  /** Whether it may move to another thread. */
  boolean isAtRest() {
    return !detached && isUnused();
  }

  /** Whether it is open, and its thread holds nothing of it: no request, no answer, no flush. */
  boolean isUnused() {
    return isIdle()
        && heldBytes == 0
        && !reader.isMidRequest()
        && !lastRequestRead
        && !finished
        && !awaitingFlush
        && channel.isActive();
  }

  /** Takes the socket off its thread. A request may still come in before {@code done} runs. */
  void detach(Runnable done) {
    detached = true;
    channel
        .deregister()
        .addListener(_ -> {
          if (!gone) {
            done.run();
          }
        });
  }

  /** Call it on {@code home}. */
  void attach(HttpThread home) {
    thread = home;
    detached = false;
    if (channel.isInputShutdown()) {
      channel.config().setAutoRead(false);
    }
    home.loop().eventLoop().register(channel);
  }

  /** Only time spent waiting for the client counts against it. */
  void tick(long elapsedNanos) {
    boolean owesUs = finished || !channel.isWritable() || (isIdle() && reader.isMidRequest());
    if (!owesUs && !isIdle()) {
      return;
    }
    waitedNanos += elapsedNanos;
    if (owesUs && waitedNanos > limits.patience().toNanos()) {
      if (finished || !channel.isWritable()) {
        channel.close();
      } else {
        refuse(TOO_SLOW);
      }
    } else if (!owesUs
        && waitedNanos > (thread.isDraining() ? elapsedNanos : limits.idle().toNanos())) {
      hangUp();
    }
  }

  /** The first byte of a request starts the clock on it. */
  void onRequestBegun() {
    if (isIdle() && channel.isWritable()) {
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
      log.warn("Closing the connection from {}", channel.remoteAddress(), cause);
    }
    channel.close();
  }

  /** The channel has closed, or has been given away. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    finished = true;
    gone = true;
    reader.stop();
    budget().giveBack(heldBytes);
    thread.forget(this);
  }

  /** Whether all that will ever be written has been handed to the kernel. */
  boolean isDone() {
    return finished && heldBytes == 0;
  }

  private boolean isIdle() {
    return serving.isEmpty() && waiting.isEmpty();
  }

  private void serveWaiting() {
    while (!finished && !waiting.isEmpty() && hasRoom()) {
      Exchange next = waiting.removeFirst();
      serving.add(next);
      if (next.answer() == null) {
        thread.serve(next);
      }
    }
    if (!finished) {
      setReading(waiting.isEmpty());
    }
  }

  /** Netty's epoll transport fails if asked to read a channel whose input has ended. */
  private void setReading(boolean reading) {
    if (!channel.isInputShutdown()) {
      channel.config().setAutoRead(reading);
    }
  }

  private boolean hasRoom() {
    return channel.isWritable()
        && serving.size() < (budget().isSpent() ? 1 : limits.pipelineDepthMax());
  }

  private void write(Exchange exchange, Answer answer) {
    Persistence persistence = Persistence.IMPLIED;
    if (lastRequestRead && isIdle()) {
      persistence = Persistence.CLOSE;
    } else if (!exchange.head().protocolVersion().isKeepAliveDefault()) {
      persistence = Persistence.KEEP_ALIVE;
    }
    waitedNanos = 0;
    long bytes = (long) exchange.weightBytes() + answer.body().length;
    channel
        .write(answer.encode(channel.alloc(), persistence, exchange.isHead()))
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

  /**
   * Closing with bytes unread would send a reset, which can destroy the last answer before the
   * client has read it. So this end stops writing, and discards input until the other end closes.
   */
  private void hangUp() {
    finished = true;
    waitedNanos = 0;
    reader.stop();
    setReading(true);
    channel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(_ -> {
          if (channel.isInputShutdown()) {
            channel.close();
          } else {
            channel.shutdownOutput();
          }
        });
  }

  private void handTo(Consumer<Channel> successor) {
    channel.flush();
    channel.config().setAutoRead(false).setAllowHalfClosure(false);
    if (lastRequestRead || !channel.isActive()) {
      channel.close();
      return;
    }
    channel.pipeline().remove(this).remove(reader);
    successor.accept(channel);
  }
}
