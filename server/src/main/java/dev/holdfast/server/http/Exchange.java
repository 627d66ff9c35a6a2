package dev.holdfast.server.http;

import dev.holdfast.runtime.app.RequestHead;
import dev.holdfast.runtime.port.Response;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One whole request, and its place in its connection's line of answers. Answer it once, on the
 * thread that served it. If the client has gone by then, the answer is dropped, and so is the
 * request: read it while it is being served.
 */
public final class Exchange implements RequestHead {
  private static final Pattern ORIGIN = Pattern.compile("(?i)^https?://[^/?]*/?");

  /** Stands in for a head that is no longer needed. */
  private static final HttpRequest NO_HEAD =
      new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/", EmptyHttpHeaders.INSTANCE);

  /** The one behind it in its {@link Line}. */
  @Nullable Exchange next;

  private final int weightBytes;
  private @Nullable HttpConnection connection;
  private HttpRequest head;
  private byte[] body;
  private boolean hasClientClosed;
  private boolean isForOwnOrigin;
  private @Nullable HttpAnswer answer;
  private @Nullable String signer;
  private @Nullable Runnable onClientClosed;
  private @Nullable Consumer<Channel> successor;

  Exchange(HttpConnection connection, HttpRequest head, byte[] body, int weightBytes) {
    this.connection = connection;
    this.head = head;
    this.body = body;
    this.weightBytes = weightBytes;
  }

  /** A {@code HEAD} is served as a {@code GET}, and loses its body on the way out. */
  public String method() {
    return isHead() ? HttpMethod.GET.name() : head.method().name();
  }

  /** The path and query, as sent. A proxy may put a scheme and a host before them. */
  public String target() {
    String sent = head.uri();
    return sent.startsWith("/") ? sent : ORIGIN.matcher(sent).replaceFirst("/");
  }

  /** The target without its query. */
  public String path() {
    return target().split("\\?", -1)[0];
  }

  public @Nullable String header(CharSequence name) {
    return head.headers().get(name);
  }

  @Override
  public List<String> headerLines(String name) {
    return head.headers().getAll(name);
  }

  @Override
  public String clientAddress() {
    return Objects.requireNonNull(connection).clientAddress();
  }

  /** Whether its sender has shown a certificate of the cluster's authority. */
  public boolean isFromMember() {
    return connection != null && connection.leadsToMember();
  }

  /** The request line and all the headers. */
  public HttpRequest head() {
    return head;
  }

  public byte[] body() {
    return body;
  }

  /** The cluster that an error is to name, if any. */
  public @Nullable String signer() {
    return signer;
  }

  void signAs(@Nullable String cluster) {
    signer = cluster;
  }

  void answerOwnOriginOnly() {
    isForOwnOrigin = true;
  }

  public void respond(Response response) {
    respond(HttpAnswer.of(response));
  }

  /** The first answer stands, since a server that stops gives one in its service's place. */
  public void respond(HttpAnswer given) {
    if (connection != null && answer == null) {
      HttpAnswer signed = given.signedBy(signer);
      answer = connection.onAnswered(isForOwnOrigin ? signed.forOwnOrigin() : signed);
    }
  }

  /**
   * In place of an answer, gives the connection to another protocol. Once the earlier answers are
   * written, {@code taker} gets the channel with an empty pipeline and with reading turned off. It
   * sends the 101 itself, and may move the channel to another thread. If the client has gone, it is
   * never called.
   */
  public void upgrade(Consumer<Channel> taker) {
    successor = taker;
    if (connection != null) {
      connection.flushLater();
    }
  }

  /**
   * Runs {@code action} if the client has closed its connection, or half of it, or does so before
   * the answer.
   */
  void whenClientCloses(Runnable action) {
    onClientClosed = action;
    if (hasClientClosed) {
      clientClosed();
    }
  }

  void clientClosed() {
    hasClientClosed = true;
    Runnable action = onClientClosed;
    onClientClosed = null;
    if (action != null && answer == null) {
      action.run();
    }
  }

  Source source() {
    return Source.of(isAbandoned() ? "" : clientAddress(), joinedHeader(Source.HEADER));
  }

  boolean isAbandoned() {
    return connection == null;
  }

  /** The service may keep this for seconds after its client has gone and its charge has ended. */
  void abandon() {
    clientClosed();
    connection = null;
    head = NO_HEAD;
    body = RequestReader.NO_BODY;
    answer = null;
  }

  /** Roughly how much memory the request takes. */
  int weightBytes() {
    return weightBytes;
  }

  boolean isHandshake() {
    return head.headers().containsValue(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true);
  }

  boolean isHead() {
    return head.method().equals(HttpMethod.HEAD);
  }

  @Nullable HttpAnswer answer() {
    return answer;
  }

  @Nullable Consumer<Channel> successor() {
    return successor;
  }
}
