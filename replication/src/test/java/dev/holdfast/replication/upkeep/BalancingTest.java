package dev.holdfast.replication.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.placement.Copysets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BalancingTest {
  private static final int SHARDS = 256;

  private ShardMap map = new ShardMap(SHARDS);
  private final Rebounds rebounds = new Rebounds();
  private Set<NodeId> onProbation = Set.of();

  @Test
  void aGrownClusterSettlesEvenlyAndKeepsEachShardAcrossZones() {
    found(members(12));

    Draft draft = settle(members(18), Map.of());

    for (Draft.Station station : draft.stations()) {
      assertThat(station.seats).isBetween(38, 47);
      assertThat(station.load).isBetween(11, 17);
      for (ShardMetadata record : station.held) {
        assertThat(record.voters().stream().map(v -> draft.stationOf(v).member.zone()))
            .doesNotHaveDuplicates();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 12, 60})
  void shardsThatDoubledUpWhileAZoneWasAwaySpreadOutAgain(int nodes) {
    found(members(nodes));
    // The load is even, so it gives no reason to move anything.
    for (int shard = 0; shard < SHARDS; shard++) {
      Member first = members(nodes).get(3 * shard % nodes + shard % 3);
      Member second = members(nodes).get((3 * shard + 3) % nodes + shard % 3);
      Member third = members(nodes).get(3 * shard % nodes + (shard + 1) % 3);
      var seats = List.of(first.replica(), second.replica(), third.replica());
      map.learn(ownedBy(map.record(shard).planning(seats).joint().settled(), first.node()));
    }

    Draft draft = settle(members(nodes), Map.of(7, Weights.of(40_000)));

    for (int shard = 0; shard < SHARDS; shard++) {
      assertThat(map.record(shard).voters().stream().map(v -> draft.stationOf(v).member.zone()))
          .doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @CsvSource({"3,4", "4,3", "10,6"})
  void aClusterThatLearnsOfItsMachinesSpreadsOverThemEvenly(int machines, int nodesOnEach) {
    List<Member> unaware =
        members(machines * nodesOnEach).stream().map(BalancingTest::inOneZone).toList();
    found(unaware);
    List<Member> aware =
        IntStream.range(0, unaware.size())
            .mapToObj(i -> unaware.get(i).on("m" + i / nodesOnEach))
            .toList();

    Draft draft = settle(aware, Map.of());

    for (int shard = 0; shard < SHARDS; shard++) {
      assertThat(map.record(shard).voters().stream().map(v -> draft.stationOf(v).member.machine()))
          .doesNotHaveDuplicates();
    }
    double mean = 3.0 * SHARDS / aware.size();
    assertThat(draft.stations())
        .allSatisfy(it -> assertThat((double) it.seats).isCloseTo(mean, within(0.15 * mean)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newcomersToASmallZoneOrMachineGetTheirShareBesideALargeOneThatCanTakeNoMore(
      boolean byMachine) {
    var members = new ArrayList<Member>();
    for (Member it : members(110)) {
      String place = members.size() < 60 ? "large" : members.size() < 80 ? "small" : "growing";
      members.add(
          byMachine ? inOneZone(it).on(place) : new Member(it.replica(), place, it.state()));
    }
    found(members.subList(0, 100));

    Draft draft = settle(members, Map.of());

    assertThat(members.subList(80, 110))
        .allSatisfy(it ->
            assertThat(draft.stationOf(it.replica()).seats)
                .isBetween(SHARDS / 30, SHARDS / 30 + 1));
  }

  @Test
  void nodesThatMustAllGiveToAnEmptyOneAreNotEvenedOutFirst() {
    List<Member> members = members(5).stream().map(BalancingTest::inOneZone).toList();
    found(members.subList(0, 4));
    for (int shard = 0; shard < SHARDS; shard++) {
      var seats = new ArrayList<>(members.subList(0, 4).stream().map(Member::replica).toList());
      seats.remove(shard < 32 ? 3 : shard % 4);
      map.learn(
          ownedBy(map.record(shard).planning(seats).joint().settled(), seats.getFirst().node()));
    }

    List<Message.Move> moves =
        new ReplicaMoves(new Draft(map, members, Map.of(), Map.of(), Set.of())).propose();

    assertThat(moves)
        .isNotEmpty()
        .allMatch(move -> move.voters().contains(members.getLast().replica()));
  }

  @ParameterizedTest
  @CsvSource({"1,16", "2,8", "4,4", "8,4"})
  void theFewerNodesLackTheirShareTheMoreIsEachSentAtOnce(int empty, int atOnce) {
    List<Member> members = members(12 + empty).stream().map(BalancingTest::inOneZone).toList();
    found(members.subList(0, 12));
    var draft = new Draft(map, members, Map.of(), Map.of(), Set.of());

    var _ = new ReplicaMoves(draft).propose();

    assertThat(members.subList(12, 12 + empty))
        .allMatch(it -> draft.stationOf(it.replica()).arriving == atOnce);
  }

  @Test
  void aHotShardStaysAndItsNeighboursLeave() {
    found(members(12));
    Peer owner = map.record(7).owner();

    settle(members(12), Map.of(7, Weights.of(40_000)));

    assertThat(IntStream.range(0, SHARDS).filter(s -> map.record(s).owner().equals(owner)))
        .containsExactly(7);
  }

  @Test
  void aHotShardStaysEvenBesideVotersThatOwnNothing() {
    found(members(3));
    for (int shard = 0; shard < SHARDS; shard++) {
      map.learn(ownedBy(map.record(shard), new NodeId(shard == 7 || shard == 8 ? "n0" : "n1")));
    }
    Map<Integer, Integer> weights = Map.of(7, Weights.of(10_000), 8, Weights.of(9_000));

    settle(members(3), weights);

    assertThat(map.record(7).owner().node()).isEqualTo(new NodeId("n0"));
  }

  @Test
  void aSurgeMovesItsShardToALargeNodeBeforeAnyNeighbourLeaves() {
    found(members(30).subList(3, 30));
    var draft =
        new Draft(
            map, withLarge(members(30), 3), Map.of(), Map.of(7, Weights.of(20_000)), Set.of());

    assertThat(new HotMoves(draft, ownerMoves(draft), Set.of()).propose())
        .extracting(Message.WithRecord::shard)
        .containsExactly(7);
    assertThat(ownerMoves(draft).evenOut()).isEmpty();
  }

  @Test
  void aLargeNodeGivesItsOtherShardsAwayBeforeItOwnsAHotOne() {
    found(members(3));
    map.learn(ownedBy(map.record(7), new NodeId("n1")));
    var heats = Map.of(7, Weights.of(20_000));
    var draft = new Draft(map, withLarge(members(3), 1), Map.of(), heats, Set.of());

    List<Message.HandOver> moves = ownerMoves(draft).clear();

    assertThat(moves).hasSize(64);
    assertThat(moves).extracting(it -> it.record().owner().node().name()).containsOnly("n0");
    assertThat(moves).extracting(it -> it.successor().name()).containsOnly("n1", "n2");
  }

  @Test
  void amongNodesThatAreAlikeNobodyIsClearedAtOnce() {
    found(members(3));
    var draft = new Draft(map, members(3), Map.of(), Map.of(7, Weights.of(20_000)), Set.of());

    assertThat(ownerMoves(draft).clear()).isEmpty();
  }

  @Test
  void aHotShardIsHandedToALargeVoterWhileAnotherVoterIsAway() {
    found(members(3));
    map.learn(ownedBy(map.record(7), new NodeId("n1")));
    List<Member> available = withLarge(members(2), 1);
    var draft = new Draft(map, available, Map.of(), Map.of(7, Weights.of(20_000)), Set.of());

    assertThat(new HotMoves(draft, ownerMoves(draft), Set.of()).propose())
        .containsExactly(new Message.HandOver(map.record(7), new NodeId("n0")));
  }

  @Test
  void noShardGoesBackAndForthWhileADeadNodeIsStillOnTheRoster() {
    List<Member> members = members(5).stream().map(BalancingTest::inOneZone).toList();
    found(members);
    NodeId dead = new NodeId("n0");
    for (int shard = 0; shard < SHARDS; shard++) {
      ShardMetadata record = map.record(shard);
      if (record.owner().node().equals(dead)) {
        map.learn(ownedBy(record, record.members().get(1)));
      }
    }

    var moved = new ArrayList<Integer>();
    for (int round = 0; round < 10; round++) {
      for (Message.HandOver move :
          ownerMoves(new Draft(map, members, Map.of(), Map.of(), Set.of())).evenOut()) {
        if (!move.successor().equals(dead)) {
          moved.add(move.shard());
          map.learn(ownedBy(move.record(), move.successor()));
        }
      }
    }

    assertThat(moved).doesNotHaveDuplicates();
  }

  @Test
  void aLargeNodeIsGivenShardsInProportion() {
    found(withLarge(members(30), 3));

    Draft draft = settle(withLarge(members(30), 3), Map.of());

    double seatsForEachCore = 3.0 * SHARDS / (27 + 3 * 4);
    assertThat(draft.stations())
        .allSatisfy(station ->
            assertThat(station.seats / station.size).isCloseTo(seatsForEachCore, within(4.0)));
  }

  @Test
  void hotShardsEndOnLargeNodesOfTheirOwnAndStayAcrossZones() {
    List<Member> members = withLarge(members(30), 6);
    found(members(30));
    int weight = Weights.of(40_000);

    Draft draft = settle(members, Map.of(100, weight, 200, weight));

    List<Member> holders =
        Stream.of(100, 200)
            .flatMap(shard -> map.record(shard).voters().stream())
            .map(voter -> draft.stationOf(voter).member)
            .toList();
    assertThat(holders).doesNotHaveDuplicates().allMatch(member -> member.capacity() == 4);
    assertThat(holders.subList(0, 3)).extracting(Member::zone).doesNotHaveDuplicates();
  }

  @Test
  void aNodeOnProbationIsGivenNoReplica() {
    found(members(12));
    NodeId newcomer = new NodeId("n12");
    onProbation = Set.of(newcomer);

    Draft draft = settle(members(18), Map.of());

    assertThat(draft.stations())
        .filteredOn(station -> station.seats == 0)
        .extracting(station -> station.member.node())
        .containsExactly(newcomer);
  }

  @Test
  void aLargeNodeOnProbationIsNotGivenAHotShard() {
    found(members(3));
    NodeId large = new NodeId("n0");
    onProbation = Set.of(large);
    map.learn(ownedBy(map.record(7), new NodeId("n1")));

    settle(withLarge(members(3), 1), Map.of(7, Weights.of(40_000)));

    assertThat(map.record(7).owner().node()).isNotEqualTo(large);
  }

  @ParameterizedTest
  @CsvSource({"1024,4", "4096,48", "1024,300", "4096,300"})
  void threeNodesWithManyShardsGrowEvenlyInAFewRounds(int shards, int nodes) {
    map = new ShardMap(shards);
    found(members(3).stream().map(BalancingTest::inOneZone).toList());

    Draft draft = settle(members(nodes).stream().map(BalancingTest::inOneZone).toList(), Map.of());

    assertThat(draft.stations())
        .allSatisfy(it -> assertThat(it.owned).hasSizeBetween(1, 3 * shards / nodes / 2));
  }

  @Test
  void aHotShardsNeighboursAllLeaveHoweverManyTheyAre() {
    map = new ShardMap(1024);
    found(members(6));

    Draft draft = settle(members(6), Map.of(7, Weights.of(20_000)));

    assertThat(draft.stations()).anySatisfy(it -> assertThat(it.owned).containsOnly(map.record(7)));
  }

  @RepeatedTest(300)
  void amongNodesOfAnySizesAndShardsOfAnyHeatsItComesToRest(RepetitionInfo repetition) {
    var random = new Random(repetition.getCurrentRepetition() * 0x9E3779B97F4A7C15L);
    List<Member> members =
        members(3 + random.nextInt(8)).stream()
            .map(it -> new Member(it.replica(), "z", 1 << random.nextInt(4), it.state()))
            .toList();
    map = new ShardMap(members.size() * (1 + random.nextInt(20)));
    found(members);
    var weights = new HashMap<Integer, Integer>();
    for (int left = 1 + random.nextInt(5); left > 0; left--) {
      weights.put(random.nextInt(map.shardCount()), 2 + random.nextInt(2 << random.nextInt(7)));
    }
    settle(members, weights);

    // Each round's rates are now up to half above the steady ones. A new peak may move a shard.
    var moves = new HashMap<Integer, Integer>();
    for (int round = 0; round < 200; round++) {
      var heats = new TreeMap<>(weights);
      heats.replaceAll((_, weight) -> weight + random.nextInt(1 + (weight - 1) / 2));
      runRound(new Draft(map, members, weights, heats, Set.of()))
          .forEach(it -> moves.merge(it.shard(), 1, Integer::sum));
    }

    assertThat(moves.values()).allSatisfy(count -> assertThat(count).isLessThanOrEqualTo(6));
  }

  @Test
  void aShardThatFleesFromItsReadersIsNotHandedBackAgainAndAgain() {
    List<Member> members = withLarge(members(3), 1);
    NodeId large = members.getFirst().node();
    found(members);
    map.onChange(rebounds::onRecord);
    IntStream.range(0, SHARDS).forEach(shard -> map.learn(ownedBy(map.record(shard), large)));

    int flights = 0;
    for (int round = 0; round < 100; round++) {
      runRound(new Draft(map, members, Map.of(), Map.of(), Set.of()));
      if (!map.record(0).owner().node().equals(large)) {
        map.learn(ownedBy(map.record(0), large));
        flights++;
      }
    }

    assertThat(flights).isOne();
    assertThat(settle(members, Map.of()).stations())
        .allSatisfy(it -> assertThat(it.load / it.size).isCloseTo(SHARDS / 6.0, within(2.0)));
  }

  @Test
  void aNewClusterIsLeftAlone() {
    found(members(12));
    var draft = new Draft(map, members(12), Map.of(), Map.of(), Set.of());

    assertThat(new ReplicaMoves(draft).propose()).isEmpty();
    assertThat(ownerMoves(draft).evenOut()).isEmpty();
  }

  @Test
  void noReplicaMovesUntilEveryRebuiltRecordIsConfirmed() {
    found(members(3));
    ShardMetadata old = map.record(0);
    var shut =
        new ShardMetadata(
            0,
            old.version() + 1,
            9,
            null,
            old.voters(),
            List.of(),
            List.of(),
            null,
            0,
            true,
            List.of());
    map.learn(shut);
    List<Member> grown = withLarge(members(6).reversed(), 1);

    Draft waiting = settle(grown, Map.of(7, Weights.of(40_000)));
    assertThat(waiting.stations()).filteredOn(station -> station.seats > 0).hasSize(3);

    map.learn(ownedBy(shut, shut.members().getFirst()).recovered());
    assertThat(settle(grown, Map.of()).stations()).allMatch(station -> station.seats > 0);
  }

  private void found(List<Member> members) {
    Copysets.place(members, map.shardCount(), 3)
        .forEach(record -> map.learn(ownedBy(record, record.voters().getFirst().node())));
  }

  private Draft settle(List<Member> members, Map<Integer, Integer> weights) {
    for (int round = 0; round < 100; round++) {
      var draft = new Draft(map, members, weights, weights, onProbation);
      if (runRound(draft).isEmpty()) {
        return draft;
      }
    }
    throw new AssertionError("the balancer never settled");
  }

  private List<Message.WithRecord> runRound(Draft draft) {
    var _ = rebounds.onRound();
    List<Message.WithRecord> proposals = Plan.of(draft, Set.of(), rebounds, true).proposals();
    for (Message.WithRecord proposal : proposals) {
      if (proposal instanceof Message.Move move) {
        ShardMetadata moved = move.record().planning(move.voters()).joint().settled();
        boolean ownerStays = moved.members().contains(moved.owner().node());
        map.learn(ownerStays ? moved : ownedBy(moved, moved.members().getFirst()));
      } else {
        map.learn(ownedBy(proposal.record(), ((Message.HandOver) proposal).successor()));
      }
    }
    return proposals;
  }

  private static OwnerMoves ownerMoves(Draft draft) {
    return new OwnerMoves(draft, _ -> false);
  }

  private static ShardMetadata ownedBy(ShardMetadata record, NodeId node) {
    return record.claimedBy(new Peer(node, 1, 1));
  }

  /** The first {@code count} become four times as large as the rest. */
  private static List<Member> withLarge(List<Member> members, int count) {
    var sized = new ArrayList<>(members);
    sized.subList(0, count).replaceAll(m -> new Member(m.replica(), m.zone(), 4, m.state()));
    return sized;
  }

  private static Member inOneZone(Member member) {
    return new Member(member.replica(), "z", member.state());
  }

  private static List<Member> members(int count) {
    return IntStream.range(0, count)
        .mapToObj(i ->
            new Member(new ReplicaId(new NodeId("n" + i), 1), "z" + i % 3, Member.State.ACTIVE))
        .toList();
  }
}
