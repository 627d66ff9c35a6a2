package dev.holdfast.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.coordinator.Bulletin.Listing;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.wire.Deflated;
import dev.holdfast.replication.wire.Encoder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Builds that know of machines, and builds that do not, share a coordinator. */
class MachineBytesTest {
  private static final List<Registrant> KNOWN = List.of(node("a", "left"), node("b", "right"));
  private static final List<Registrant> UNKNOWN = List.of(node("a", "?a"), node("b", "?b"));
  private static final List<ShardMetadata> SHARDS =
      List.of(ShardMetadata.initial(0, List.of(KNOWN.getFirst().member().replica())));

  @Test
  void aRegistrationHasItsMachineAfterAllThatAnEarlierBuildReads() {
    byte[] earlier = Znodes.encode(KNOWN.getFirst()::writeWithoutMachine);
    byte[] later = Znodes.encode(KNOWN.getFirst()::write);

    assertThat(later).startsWith(earlier);
    assertThat(Znodes.decode(later, Registrant::read)).isEqualTo(KNOWN.getFirst());
    assertThat(Znodes.decode(earlier, Registrant::read)).isEqualTo(UNKNOWN.getFirst());
  }

  @Test
  void soHaveTheFounders() {
    byte[] earlier = Znodes.encode(out -> out.list(KNOWN, Registrant::writeWithoutMachine));
    byte[] later = Znodes.encode(out -> Registrant.writeAll(KNOWN, out));

    assertThat(later).startsWith(earlier);
    assertThat(Znodes.decode(later, Registrant::readAll)).isEqualTo(KNOWN);
    assertThat(Znodes.decode(earlier, Registrant::readAll)).isEqualTo(UNKNOWN);
  }

  @Test
  void soHasABulletin() {
    Bulletin bulletin = bulletinOf(KNOWN);
    var body = new Encoder().number(bulletin.serial());
    body.list(bulletin.nodes(), Listing::write).list(SHARDS, ShardMetadata::write);
    byte[] earlier = Znodes.encode(out -> out.bytes(Deflated.of(body.toBytes())));
    byte[] later = Znodes.encode(bulletin::write);

    byte[] laterBody = Znodes.decode(later, in -> Deflated.inflate(in.bytes()));
    assertThat(laterBody).startsWith(body.toBytes());
    assertThat(Znodes.decode(later, Bulletin::read)).isEqualTo(bulletin);
    assertThat(Znodes.decode(earlier, Bulletin::read)).isEqualTo(bulletinOf(UNKNOWN));
  }

  private static Bulletin bulletinOf(List<Registrant> nodes) {
    return new Bulletin(9, nodes.stream().map(it -> new Listing(it, true)).toList(), SHARDS);
  }

  private static Registrant node(String name, String machine) {
    var replica = new ReplicaId(new NodeId(name), 1);
    var member = new Member(replica, "z", machine, 4, Member.State.ACTIVE);
    return new Registrant(member, TestNode.onAnotherDisk(name).addresses(), 5, 6, 7);
  }
}
