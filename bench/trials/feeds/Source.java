package dev.holdfast.runtime.serving.feed;

import dev.holdfast.api.Feed;
import dev.holdfast.codec.Codec;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.*;
import java.util.*;

/** A relay's copy of a show of 4,000,000 seats, and the pushes of a sale. */
public final class Source {
  private static final ClassLoader LOADER = load();

  private static ClassLoader load() {
    try {
      return new dev.holdfast.sandbox.ApplicationLoader(List.of(java.nio.file.Path.of(System.getProperty("app")).toUri().toURL()), Source.class.getClassLoader());
    } catch (Exception e) { throw new Error(e); }
  }

  private final Mirror mirror;
  private final Stamp stamp;
  private final Topic topic;
  private final List<byte[]> pushes = new ArrayList<>();
  private final int perPush;
  private long version;

  @SuppressWarnings("unchecked")
  public Source(int number, int changesPerSecond, TimeLimit limit) throws Exception {
    var field = LOADER.loadClass("dev.holdfast.larkfield.SeatFeed").getDeclaredField("FEED");
    field.setAccessible(true);
    var feed = (Feed<byte[], Object>) field.get(null);
    var codec = Codec.of(feed.changeType());
    var make = feed.changeType().getDeclaredConstructors()[0];
    make.setAccessible(true);
    topic = new Topic(new ObjectAddress("show", "s" + number), "seats");
    stamp = new Stamp(new Lineage(0, 0, 0, 0, codec.schema()), 0);
    mirror = new Mirror(topic, new Encoding(() -> feed, limit), 1L << 30);
    mirror.offerView(stamp, 0, 0, Codec.of(byte[].class).encode(new byte[1_000_000]), 0, List.of(), 0);
    perPush = changesPerSecond / 100;
    var random = new SplittableRandom(number);
    var held = new ArrayDeque<int[]>();
    for (int p = 0; p < 3000; p++) {
      var out = new Encoder();
      for (int i = 0; i < perPush; i++) {
        boolean pays = i % 2 == 1 && held.size() > changesPerSecond / 10;
        int first = random.nextInt(3_999_990);
        int[] seats = pays ? held.remove() : random.nextInt(5) == 0 ? new int[] {first, first + 1, first + 2} : new int[] {first};
        if (!pays) held.add(seats);
        out.bytes(codec.encode(make.newInstance(seats, pays ? 2 : 1), new ChangeHeader(codec.schema())));
      }
      pushes.add(out.toBytes());
    }
  }

  public Watch watch() {
    return new Watch(mirror, version);
  }

  public void push() {
    byte[] changes = pushes.get((int) (version / perPush % pushes.size())).clone();
    if (!mirror.offerChanges(new Push(topic, stamp, version, version += perPush, changes), System.nanoTime())) throw new Error("full");
  }
}
