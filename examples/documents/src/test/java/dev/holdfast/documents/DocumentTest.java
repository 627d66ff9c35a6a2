package dev.holdfast.documents;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.testkit.TestCluster;
import dev.holdfast.testkit.TestSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A document does not read its updates, so those here are only a mark and some padding. */
class DocumentTest {
  private static final int ASKS_FOR_STATE = 0;
  private static final int STATE = 1;
  private static final int UPDATE = 2;

  @RegisterExtension final TestCluster cluster = TestCluster.of(new Documents());

  @Test
  void aDocumentOpensAfterACrowdHasSentMoreStatesThanATurnCanSend() {
    List<TestSocket> crowd = Stream.generate(this::connect).limit(24).toList();
    for (int i = 0; i < crowd.size(); i++) {
      send(crowd.get(i), STATE, i);
      crowd.get(i).close();
    }

    TestSocket newcomer = connect();

    assertThat(marksSentTo(newcomer)).isEqualTo(IntStream.range(0, 24).boxed().toList());
    send(newcomer, STATE, 99);
    assertThat(marksSentTo(connect())).containsExactly(99);
  }

  @Test
  void editorsWhoReturnWithTheSameStateLeaveOneCopy() {
    List<TestSocket> crowd = Stream.generate(this::connect).limit(5).toList();

    crowd.forEach(it -> send(it, STATE, 1));
    assertThat(marksSentTo(connect())).containsExactly(1);

    send(connect(), STATE, 1);
    assertThat(marksSentTo(connect())).containsExactly(1);
  }

  @Test
  void aStateReplacesOnlyWhatItsEditorHadBeenSent() {
    TestSocket author = connect();
    send(author, UPDATE, 1);
    TestSocket newcomer = connect();
    send(author, UPDATE, 2);

    send(newcomer, STATE, 3);

    assertThat(marksSentTo(connect())).containsExactly(2, 3);
  }

  private TestSocket connect() {
    return cluster.connect("/documents/essay");
  }

  private void send(TestSocket editor, int step, int mark) {
    editor.send(Arrays.copyOf(new byte[] {0, (byte) step, (byte) mark}, 250_000));
    cluster.advance(Duration.ofMillis(100));
  }

  /** Returns those of the updates that come before the editor is asked for its state. */
  private static List<Integer> marksSentTo(TestSocket editor) {
    var marks = new ArrayList<Integer>();
    while (true) {
      byte[] message = editor.nextBytes();
      if (message[0] == 0 && message[1] == ASKS_FOR_STATE) {
        return marks;
      } else if (message[0] == 0 && message[1] == UPDATE) {
        marks.add((int) message[2]);
      }
    }
  }
}
