package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;
import java.net.http.WebSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StoppingSocketsIT {
  public static final class Rooms implements Application {
    @Override
    public void define(Definition app) {
      app.type("room", self -> self.sockets("guests", (_, _) -> {}, _ -> {}))
          .socket("/rooms/{id}/live", (guests, _) -> guests.accept());
    }
  }

  private static final class Guest implements WebSocket.Listener {
    final CompletableFuture<Integer> closeCode = new CompletableFuture<>();

    @Override
    public CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
      closeCode.complete(code);
      return closeCode;
    }

    @Override
    public void onError(WebSocket socket, Throwable error) {
      closeCode.completeExceptionally(error);
    }
  }

  @Test
  void aStoppingNodeTellsItsSocketsThatItIsGoingAway(@TempDir Path folder) throws Exception {
    try (var cluster = new TestCluster(folder, Rooms.class)) {
      List<Guest> guests = new ArrayList<>();
      for (int room = 0; room < 6; room++) {
        guests.add(new Guest());
        cluster.open("/rooms/r" + room + "/live", guests.getLast());
      }

      cluster.restartLast();

      assertThat(guests).extracting(it -> it.closeCode.join()).containsOnly(1001);
    }
  }
}
