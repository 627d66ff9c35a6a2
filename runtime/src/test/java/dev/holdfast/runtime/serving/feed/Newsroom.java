package dev.holdfast.runtime.serving.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Cell;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Feed;
import dev.holdfast.codec.Codec;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.port.Network;
import dev.holdfast.runtime.object.turn.Output;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.TimeLimit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** An owner and a relay, with a gate and a network that the test works by hand. */
final class Newsroom implements Clock, Network {
  static final ObjectAddress OBJECT = new ObjectAddress("page", "front");

  static final int VIEW_BYTES_MAX = 1 << 20;
  static final int FAN_OUT = 3;
  static final long FIRST_BUILD = 1;
  static final Lineage FIRST_LINEAGE =
      new Lineage(FIRST_BUILD, 1, 0, 0, Codec.of(String.class).schema());

  /** The view is all the words so far. */
  static final Feed<String, String> WORDS =
      Feed.json("words", String.class, String.class, Newsroom::append);

  record Asked(ObjectRequest probe, Consumer<Response> reply) {}

  final ShardMap map = new ShardMap(1);
  final Queue<Asked> probes = new ArrayDeque<>();
  final Queue<Output> gate = new ArrayDeque<>();
  final List<byte[]> inFlight = new ArrayList<>();
  final Feeds relay = node("relay", this);
  boolean exists = true;
  long relaysBuild = FIRST_BUILD;
  int viewsRead;
  int viewsSent;
  int probesRun;

  /** How long it takes to make the view. */
  long viewNanos;

  /** For how long late timers have been holding requests back. */
  long behindNanos;

  private final Network ownersNetwork;
  private ViewSource<String> source = ViewSource.of(this::view);
  private Feeds owner;
  private ObjectFeed<String, String> feed;
  private String words = "";
  private UnaryOperator<String> layout = words -> words;
  private long build = FIRST_BUILD;
  private long epoch;
  private Tenures tenures;
  private long lossEpoch;
  private final Cell<Long> storedBuild = new Slot();
  private final Cell<Long> storedEpoch = new Slot();
  private LastWriter lastWriter;
  private ObjectFeed.Stored stored = nothingStored();
  private long nanos;

  Newsroom() {
    ownersNetwork = this;
    takeOver();
  }

  /** For a test with relays of its own. */
  Newsroom(Network ownersNetwork) {
    this.ownersNetwork = ownersNetwork;
    takeOver();
  }

  long version() {
    return stored.version().get();
  }

  /** The new owner has every write, and no memory of the relay or of what was behind the gate. */
  void takeOver() {
    gate.clear();
    tenures = new Tenures(++epoch, () -> Integer.MAX_VALUE);
    owner = node("owner", ownersNetwork);
    discardInstance();
  }

  /** As after a handler has thrown, the object is constructed anew at the same owner. */
  void discardInstance() {
    lastWriter = new LastWriter(storedBuild, storedEpoch, build, tenures.of(build));
    var lineage =
        new Lineage(
            build, lastWriter.declareFeed(words::isEmpty), lossEpoch, 0, FIRST_LINEAGE.changes());
    feed =
        new ObjectFeed<>(
            OBJECT, WORDS, source, lineage, stored, gate::add, owner.subscribers(), this);
  }

  /** From now on the object can say whether it has a view without making it. */
  void tellCheaplyWhetherTheViewExists() {
    source = ViewSource.of(() -> exists, () -> view().orElseThrow());
    discardInstance();
  }

  void loseEverything() {
    words = "";
    stored = nothingStored();
    storedBuild.clear();
    storedEpoch.clear();
    lossEpoch++;
    takeOver();
  }

  /** The owner's node restarts with other code, which lays the words out in its own way. */
  void upgrade(long newBuild, UnaryOperator<String> newLayout) {
    layout = newLayout;
    build = newBuild;
    takeOver();
  }

  /** The owner reloads its application with other settings, and stays the owner. */
  void changeSecret(long newBuild) {
    build = newBuild;
    discardInstance();
  }

  /** Leaves the object as a jar does that has never declared a feed. */
  void forgetStamps() {
    storedBuild.clear();
    storedEpoch.clear();
    discardInstance();
  }

  /** Another relay asks for the view, and is never heard of again. */
  void watchElsewhere() {
    Feeds other = node("other", this);
    other.watch(OBJECT, () -> WORDS, new Reader());
    other.tick();
    feed.answer(probes.remove().probe, 0);
    gate.clear();
  }

  void writeUnpublished(String word) {
    words += word;
    endTurn();
  }

  /** A turn of a jar that does not declare the feed. */
  void writeWithoutFeed(String word) {
    words += word;
    new LastWriter(storedBuild, storedEpoch, build, tenures.of(build)).endTurn(() -> true);
  }

  void write(String word) {
    write(word, word);
  }

  void write(String word, String change) {
    words += word;
    feed.publish(change);
    endTurn();
  }

  void writeInOneTurn(String word, int times) {
    for (int i = 0; i < times; i++) {
      words += word;
      feed.publish(word);
    }
    endTurn();
  }

  /** The instance goes before the end of the batch, with the record of its change. */
  void writeAndSwitchTo(String word, long newBuild) {
    words += word;
    feed.publish(word);
    feed.endTurn(() -> true);
    lastWriter.endTurn(() -> true);
    changeSecret(newBuild);
  }

  int runsStored() {
    return ((StoredRuns) stored.recent()).stored.size();
  }

  /** Publishes a change that leads to the same view from any other. */
  void erase() {
    words = "";
    write("", "erase");
  }

  Reader join() {
    return join(OBJECT.id());
  }

  /** Every page has the same words. */
  Reader join(String page) {
    var reader = new Reader();
    relay.watch(new ObjectAddress(OBJECT.type(), page), () -> WORDS, reader);
    return reader;
  }

  void tick() {
    nanos += 10_000_000;
    owner.tick();
    relay.tick();
  }

  void runProbes() {
    for (Asked asked = probes.poll(); asked != null; asked = probes.poll()) {
      probesRun++;
      Response response = feed.answer(asked.probe, behindNanos);
      if (response.status() == Probe.Answer.STATUS && Probe.Answer.read(response).view() != null) {
        viewsSent++;
      }
      Consumer<Response> reply = asked.reply;
      gate.add(() -> {
        deliver();
        reply.accept(response);
      });
    }
  }

  void openGate() {
    while (!gate.isEmpty()) {
      gate.remove().release();
    }
  }

  void deliver() {
    inFlight.forEach(relay::onFrame);
    inFlight.clear();
  }

  /** Lets time pass with nothing going wrong. */
  void run(int millis) {
    for (int elapsed = 0; elapsed < millis; elapsed += 10) {
      runProbes();
      openGate();
      tick();
      deliver();
    }
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return 0;
  }

  @Override
  public void send(NodeId to, Lane lane, byte[] frame) {
    inFlight.add(frame);
  }

  @Override
  public boolean hasRoom(NodeId to) {
    return true;
  }

  Feeds node(String name, Network network) {
    return node(name, network, VIEW_BYTES_MAX);
  }

  Feeds node(String name, Network network, int viewBytesMax) {
    return new Feeds(
        new NodeId(name),
        () -> relaysBuild,
        map,
        network,
        this,
        (probe, reply) -> probes.add(new Asked(probe, reply)),
        viewBytesMax,
        FAN_OUT,
        TimeLimit.NONE);
  }

  private void endTurn() {
    feed.endTurn(() -> true);
    feed.endBatch();
    lastWriter.endTurn(() -> true);
  }

  private Optional<String> view() {
    viewsRead++;
    nanos += viewNanos;
    return exists ? Optional.of(layout.apply(words)) : Optional.empty();
  }

  private static String append(String words, String word) {
    if (word.equals("boom")) {
      throw new IllegalStateException("a bug in the application");
    }
    if (word.equals("overflow")) {
      throw new StackOverflowError();
    }
    return word.equals("erase") ? "" : words + word;
  }

  static ObjectFeed.Stored nothingStored() {
    return new ObjectFeed.Stored(
        new Tally(), new Tally(), new StoredRuns(), new FixedNumber(0), () -> Integer.MAX_VALUE);
  }

  private static final class Slot implements Cell<Long> {
    private Long value;

    @Override
    public Optional<Long> get() {
      return Optional.ofNullable(value);
    }

    @Override
    public void set(Long next) {
      value = next;
    }

    @Override
    public void replace(Long next) {
      set(next);
    }

    @Override
    public void clear() {
      value = null;
    }
  }

  private static final class Tally implements Counter {
    private long count;

    @Override
    public long get() {
      return count;
    }

    @Override
    public long add(long amount) {
      return count += amount;
    }
  }

  final class Reader implements Joiner {
    Watch watch;
    Response refusal;
    long seen;

    @Override
    public void admitted(Watch given) {
      watch = given;
    }

    @Override
    public void refused(Response response) {
      refusal = response;
    }

    /** The next message, with single quotes for double ones, or null. */
    String read() {
      Watch.Message message = watch.next(nanos);
      seen = message == null ? seen : message.version();
      return message == null ? null : new String(message.bytes(), UTF_8).replace('"', '\'');
    }
  }
}
