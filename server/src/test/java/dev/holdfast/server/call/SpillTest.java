package dev.holdfast.server.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.holdfast.api.Destination;
import dev.holdfast.runtime.port.AnswerFile;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.CallTransport.Room;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real responses for which memory has no room. */
class SpillTest {
  private static final String LONG =
      IntStream.range(0, 150_000).mapToObj(Integer::toString).collect(Collectors.joining());

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({"false,0", "false,100000", "true,100000", "true,700000"})
  void anAnswerGoesWholeToAFileWhereverMemoryEnds(boolean isPacked, int memoryBytes)
      throws IOException {
    String told = fetch(LONG, isPacked, memoryBytes, new AnswerFiles(folder, 2 << 20));

    assertThat(told).isEqualTo("filed " + LONG);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void oneThatFitsInMemoryNeedsNone() throws IOException {
    assertThat(fetch(LONG, false, 1 << 20, new AnswerFiles(folder, 0))).isEqualTo("200 " + LONG);
  }

  @Test
  void oneThatPassesTheFilesBoundFailsAndGivesItsRoomBack() throws IOException {
    var files = new AnswerFiles(folder, 500_000 + AnswerFiles.OVERHEAD_BYTES);

    assertThat(fetch(LONG, false, 0, files)).startsWith("failed: there is no room");

    assertThat(folder).isEmptyDirectory();
    assertThat(files.newFile().tryAppend(new byte[500_000])).isTrue();
    assertThat(files.newFile().tryAppend(new byte[1])).isFalse();
  }

  @Test
  void aFileAllowsNoLargerAnswerThanMemoryDoes() throws IOException {
    String told = fetch(LONG + LONG, false, 0, new AnswerFiles(folder, 4 << 20));

    assertThat(told).isEqualTo("oversized 200");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aNewProcessDeletesWhatTheLastOneLeft() {
    assertThat(new AnswerFiles(folder, 1 << 20).newFile().tryAppend(new byte[1])).isTrue();
    assertThat(folder).isNotEmptyDirectory();

    var _ = new AnswerFiles(folder);

    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aFolderThatCannotBeMadeOnlyFailsTheAttempt() throws IOException {
    var files = new AnswerFiles(Files.createFile(folder.resolve("taken")));

    assertThat(fetch(LONG, false, 0, files)).startsWith("failed: there is no room");
  }

  private static String fetch(String body, boolean isPacked, int memoryBytes, AnswerFiles files)
      throws IOException {
    var service = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext(
        "/",
        exchange -> {
          if (isPacked) {
            exchange.getResponseHeaders().add("Content-Encoding", "gzip");
          }
          exchange.sendResponseHeaders(200, 0);
          OutputStream plain = exchange.getResponseBody();
          try (OutputStream out = isPacked ? new GZIPOutputStream(plain) : plain) {
            out.write(body.getBytes(UTF_8));
          }
        });
    service.start();
    try (var caller = new Caller()) {
      var to =
          Destination.at("it", URI.create("http://localhost:" + service.getAddress().getPort()));
      var room = new Cramped(memoryBytes, files);
      return caller.start(new Attempt(to, "/", "key", new byte[0], null, room)).join();
    } finally {
      service.stop(0);
    }
  }

  private record Cramped(int memoryBytes, AnswerFiles files) implements Room {
    @Override
    public boolean tryHold(int bytes) {
      return bytes <= memoryBytes;
    }

    @Override
    public Optional<AnswerFile> newFile() {
      return Optional.of(files.newFile());
    }
  }
}
