package dev.holdfast.server.http;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns away what must not reach the application at all: requests that are meant for another
 * cluster, those whose keys may have expired, and those that another site's page makes in a
 * visitor's name.
 */
public record Doorstep(String cluster, Origins origins) {
  private static final Logger log = LoggerFactory.getLogger(Doorstep.class);
  private static final AsciiString CLUSTER = AsciiString.cached("holdfast-cluster");
  private static final Pattern CLUSTER_IN_QUERY = Pattern.compile("[?&]holdfast-cluster=([^&]*)");

  /** A client asks for this with a key's time of 0. The refusal has the time and the cluster. */
  private static final String GREETING = "/.holdfast/greeting";

  /** The client's own cluster may be well at another address, so it is told to try again. */
  private static final Response WRONG_CLUSTER =
      Problems.of(
          503,
          "wrong_cluster",
          "This node is of another cluster than the one that the client first reached. If that one"
              + " has been replaced, as by a restore, build a new client.");

  private static final Response FOREIGN_ORIGIN =
      Problems.of(
          403,
          "foreign_origin",
          "A page of another origin may not use the visitor's cookies. If the page is yours, start"
              + " the nodes with --allow-origin and its origin.");

  /** Returns the cluster's id if the request has it already, or is a client's greeting. */
  @Nullable String signerFor(HttpRequest request) {
    return cluster.equals(request.headers().get(CLUSTER)) || request.uri().equals(GREETING)
        ? cluster
        : null;
  }

  /** Returns the refusal, if any. Cookies matter only if the request {@code isAuthenticated}. */
  @Nullable Response refusalOf(HttpRequest request, boolean isAuthenticated) {
    HttpHeaders headers = request.headers();
    String meant = clusterMeantBy(request);
    if (meant != null && !meant.equals(cluster)) {
      return WRONG_CLUSTER;
    }
    if (isAuthenticated && origins.isForged(headers)) {
      // A browser shows its page nothing of this answer, so the operator is told too.
      log.warn("Refused another origin's page. If it is yours, name it in --allow-origin");
      return FOREIGN_ORIGIN;
    }
    return KeyTime.refusalOf(headers);
  }

  /** A browser's WebSocket cannot send headers. */
  private static @Nullable String clusterMeantBy(HttpRequest request) {
    if (request.headers().contains(HttpHeaderNames.SEC_WEBSOCKET_KEY)) {
      Matcher named = CLUSTER_IN_QUERY.matcher(request.uri());
      if (named.find()) {
        return named.group(1);
      }
    }
    return request.headers().get(CLUSTER);
  }
}
