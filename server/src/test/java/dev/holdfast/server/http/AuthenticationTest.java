package dev.holdfast.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.app.Doorkeeper;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.server.loop.Loop;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AuthenticationTest {
  @Test
  void aStrangerWhoHangsUpIsNotTakenForAReader() {
    var onlyReaders = new Doorkeeper(knock -> Optional.of(knock.method()).filter("GET"::equals));
    var passedOn = new ArrayList<Routed>();
    var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/");
    var write = new Exchange(null, head, RequestReader.NO_BODY, 0);

    try (var loop = new Loop("test")) {
      var authentication = new Authentication(loop, onlyReaders, (_, it) -> passedOn.add(it));
      loop.ask(
              () -> {
                authentication.add(write, new Routed.ToAtlas());
                write.abandon();
                return true;
              })
          .join();

      assertThat(loop.ask(() -> passedOn).join()).doesNotContain(new Routed.ToAtlas());
    }
  }
}
