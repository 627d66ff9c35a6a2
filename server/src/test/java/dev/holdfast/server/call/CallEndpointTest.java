package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.api.Test;

class CallEndpointTest {
  @Test
  void halfASurrogatePairDoesNotTurnTheRestOfAPathIntoAQuery() {
    CallEndpoint endpoint = CallEndpoint.of(URI.create("http://pay.example/v1"));

    assertThat(endpoint.target("/cards/\ud83d/refund")).isEqualTo("/v1/cards/%ED%A0%BD/refund");
  }
}
