package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.api.Test;

class EndpointTest {
  @Test
  void halfASurrogatePairDoesNotTurnTheRestOfAPathIntoAQuery() {
    Endpoint endpoint = Endpoint.of(URI.create("http://pay.example/v1"));

    assertThat(endpoint.target("/cards/\ud83d/refund")).isEqualTo("/v1/cards/%ED%A0%BD/refund");
  }
}
