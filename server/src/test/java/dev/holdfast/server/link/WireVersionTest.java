package dev.holdfast.server.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.codec.Schema;
import dev.holdfast.host.release.Build;
import dev.holdfast.host.release.Versions;
import dev.holdfast.replication.cluster.Fork;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.MessageCodec;
import io.netty.buffer.Unpooled;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/**
 * Ties {@link Build#links} to what is on the wire: the bytes of a sample of each replication
 * message, and the fields of all else that carries requests, messages and feeds.
 */
class WireVersionTest {
  /** One for each version, from the second. Add to these, and change none. */
  private static final List<String> FINGERPRINTS =
      List.of(
          "d9666743",
          "4203c645",
          "bac3a178",
          "9911236c",
          "dc5c485b",
          "dcb6fad7",
          "14184814",
          "a6f7f4ce",
          "cf563ee8",
          "a3770f02",
          "a3770f02",
          "76065a89",
          "5ed08582",
          "5ed08582",
          "5ed08582",
          "f78ad147",
          "f78ad147");

  private static final List<String> OTHER_FRAMES =
      List.of(
          "runtime.serving.feed.Hop",
          "runtime.serving.feed.Probe",
          "runtime.serving.feed.Probe$Answer",
          "runtime.serving.feed.ReadProbe",
          "runtime.serving.feed.ReadProbe$Answer",
          "runtime.routing.Channel$Header",
          "runtime.routing.Envelope",
          "runtime.routing.Gathered",
          "runtime.routing.ForwardMessage",
          "runtime.routing.DetourFrame",
          "server.admin.Census$Report",
          "server.link.Hello",
          "server.link.Packet");

  private static final Versions OWN = Build.CURRENT.links();
  private static final Peer PEER = new Peer(new NodeId("n1"), 7, 3);

  @Test
  void theWireDoesNotChangeUnlessItsVersionDoes() throws Exception {
    var lines = new ArrayList<String>();
    for (Class<?> kind : kindsOf(Message.class).toList()) {
      lines.add(HexFormat.of().formatHex(MessageCodec.encode((Message) sampleOf(kind, 1))));
    }
    for (String name : OTHER_FRAMES) {
      lines.add(shapeOf(Class.forName("dev.holdfast." + name)));
    }
    var checksum = new CRC32C();
    lines.stream().sorted().forEach(line -> checksum.update(line.getBytes(UTF_8)));

    assertThat(Long.toHexString(checksum.getValue()))
        .as("The wire has changed. Raise the newest of Build.LINKS, and add this fingerprint")
        .isEqualTo(FINGERPRINTS.getLast());
    assertThat(OWN.newest()).isEqualTo(FINGERPRINTS.size() + 1);
  }

  @Test
  void aBuildOfAnotherVersionIsToldFromAStranger() {
    for (int version : List.of(OWN.oldest() - 1, OWN.newest() + 1)) {
      assertThatThrownBy(() -> agreeWith(version, version))
          .hasMessageContaining("link version " + version + ", not " + OWN);
    }
  }

  @Test
  void aLaterBuildThatAlsoSpeaksThisVersionIsSpokenToInIt() {
    assertThat(agreeWith(OWN.newest(), OWN.newest() + 1)).isEqualTo(OWN.newest());
  }

  private static int agreeWith(int oldest, int newest) {
    return Packet.readPreamble(
        Unpooled.buffer().writeInt(Packet.MAGIC).writeShort(oldest).writeShort(newest));
  }

  private static Stream<Class<?>> kindsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(WireVersionTest::kindsOf)
        : Stream.of(type);
  }

  /** Leaves out the names of records and their fields, which may change freely. */
  private static String shapeOf(Type type) {
    return switch (type) {
      case ParameterizedType generic -> "many " + shapeOf(generic.getActualTypeArguments()[0]);
      case Class<?> kind when kind.isEnum() -> Arrays.toString(kind.getEnumConstants());
      case Class<?> kind when kind.isSealed() ->
          kindsOf(kind).map(WireVersionTest::shapeOf).sorted().collect(joining("|", "{", "}"));
      case Class<?> kind when kind.isRecord() ->
          Stream.of(kind.getRecordComponents())
              .map(field -> shapeOf(field.getGenericType()))
              .collect(joining(",", "(", ")"));
      // The name that it had when the fingerprints were first taken.
      case Class<?> kind when kind == Schema.class -> "dev.holdfast.runtime.codec.Schema";
      default -> type.getTypeName();
    };
  }

  /** Neighbouring fields get different numbers, so that a change of their order shows. */
  private static Object sampleOf(Type type, int number) throws ReflectiveOperationException {
    return switch (type) {
      case ParameterizedType list -> List.of(sampleOf(list.getActualTypeArguments()[0], number));
      case Class<?> kind when kind == int.class || kind == long.class -> number;
      case Class<?> kind when kind == boolean.class -> number % 2 == 0;
      case Class<?> kind when kind == byte[].class -> new byte[] {(byte) number};
      case Class<?> kind when kind == String.class -> "n" + number;
      case Class<?> kind when kind == ShardMetadata.class ->
          ShardMetadata.initial(number, List.of(PEER.replica()))
              .claimedBy(PEER)
              .noting(new Fork(new LogPoint(1, 2), 3));
      case Class<?> kind when kind.isEnum() -> kind.getEnumConstants()[1];
      case Class<?> kind when kind.isRecord() -> recordOf(kind, number);
      default -> throw new AssertionError("no sample of " + type);
    };
  }

  private static Object recordOf(Class<?> kind, int number) throws ReflectiveOperationException {
    RecordComponent[] fields = kind.getRecordComponents();
    var values = new Object[fields.length];
    for (int i = 0; i < fields.length; i++) {
      values[i] = sampleOf(fields[i].getGenericType(), 10 * number + i);
    }
    Class<?>[] types = Stream.of(fields).map(RecordComponent::getType).toArray(Class<?>[]::new);
    return kind.getConstructor(types).newInstance(values);
  }
}
