package dev.holdfast.server.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.api.Headers;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.server.http.Exchange;
import dev.holdfast.server.http.HttpAnswer;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A client's request to speak WebSocket, and the two ways to answer it (RFC 6455, section 4.2).
 *
 * @param proof the digest of the client's key. The key is not kept, as it may be of any length.
 * @param wantsHeartbeats whether its query has {@code heartbeat=true}
 * @param speaksFirst whether it wants no frame until it has sent one. The JDK's WebSocket can lose
 *     bytes that arrive with the 101, and then fills their message up from the next.
 * @param offersProtocol whether it offers ours, to tell a node from any other server
 * @param signer the cluster that a refusal is to name, if any
 */
public record Handshake(
    String proof,
    boolean wantsHeartbeats,
    boolean speaksFirst,
    boolean offersProtocol,
    @Nullable String signer) {
  private static final Response NO_UPGRADE =
      Problems.badRequest("This path takes a WebSocket, version 13.");

  /** RFC 6455, section 4.4: a client that asked for another version is told which one to use. */
  public static final HttpAnswer REQUIRED =
      new HttpAnswer(
          NO_UPGRADE.status(),
          NO_UPGRADE.contentType(),
          NO_UPGRADE.body(),
          "",
          Headers.NONE.with("Sec-WebSocket-Version", "13"));

  private static final String PROTOCOL = "holdfast";
  private static final String GUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
  private static final Pattern HEARTBEAT = Pattern.compile("[?&]heartbeat=true(&|$)");

  public static Optional<Handshake> of(Exchange exchange) {
    HttpRequest request = exchange.head();
    HttpHeaders headers = request.headers();
    boolean upgrades =
        request.method().equals(HttpMethod.GET)
            && headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true)
            && headers.containsValue(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)
            && headers.contains(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13", false);
    return Optional.ofNullable(upgrades ? headers.get(HttpHeaderNames.SEC_WEBSOCKET_KEY) : null)
        .map(key ->
            new Handshake(
                proofOf(key),
                HEARTBEAT.matcher(request.uri()).find(),
                headers.contains("holdfast-speaks-first", "true", true),
                headers.containsValue(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL, PROTOCOL, false),
                exchange.signer()));
  }

  /** Offers no extension: compressing for each socket would undo encoding once for all. */
  ChannelFuture accept(Channel channel) {
    return accept(channel, offersProtocol ? "Sec-WebSocket-Protocol: " + PROTOCOL + "\r\n" : "");
  }

  /** {@code moreHeaders} are whole lines. */
  public ChannelFuture accept(Channel channel, String moreHeaders) {
    String head =
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            + moreHeaders
            + ("Sec-WebSocket-Accept: " + proof + "\r\n\r\n");
    return channel.writeAndFlush(Unpooled.copiedBuffer(head, US_ASCII));
  }

  /** It does not wait for room to write, or a client that never reads would keep its socket. */
  public void refuse(Channel channel, Response problem) {
    var answer =
        new HttpAnswer(
            problem.status(), problem.contentType(), problem.body(), "", problem.headers());
    channel.writeAndFlush(answer.signedBy(signer).encodeAsLast(channel.alloc()));
    channel.close();
  }

  private static String proofOf(String key) {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-1").digest((key + GUID).getBytes(US_ASCII));
      return Base64.getEncoder().encodeToString(digest);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-1", e);
    }
  }
}
