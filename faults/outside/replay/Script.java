import java.util.*;

/** What a turn does, given its dice. The object runs it on Holdfast, and the judge on plain maps. */
final class Script {
  /** The names' lengths put keys on both sides of eight and sixteen bytes. The first three have numbers as keys. */
  static final String[] MAPS = {"q", "slots", "scattered11", "s", "texts", "a-rather-long-name-of-a-map"};

  /** A turn that has committed. {@code at} is when its request was first sent. */
  record Entry(String kind, String name, long seed, long at, long now, long n, long hash) {}

  /** Values are known by their hashes, and 0 is none. */
  interface World {
    long get(int map, Object key);
    void put(int map, Object key, byte[] value);
    void remove(int map, Object key);
    long scan(int map, Object after, int limit);
    long step();
    void set(String name, long millis);
    void cancel(String name);
    void hold(String name, long millis);
    void delete();
  }

  static long mix(long sum, long by) {
    long it = (sum ^ by) * 0x9E3779B97F4A7C15L;
    return (it ^ it >>> 29) + 1;
  }

  static long hashOf(byte[] value) {
    return mix(value.length, Arrays.hashCode(value)) | 1;
  }

  static Object key(int map, long place) {
    return switch (map) {
      case 0 -> place;
      case 1 -> place % 2 == 0 ? place : -place;
      case 2 -> mix(7, place) >> (place % 8 * 8);
      case 3 -> Long.toString(place, 36) + "\0".repeat((int) (place % 3));
      case 4 -> "k".repeat((int) (place % 13)) + place;
      default -> "é/" + "p".repeat(place % 97 == 0 ? 900 : 9) + place + "/same-end";
    };
  }

  static byte[] value(SplittableRandom dice, int sizes) {
    int length = switch (sizes) {
      case 0 -> 8;
      case 1 -> dice.nextInt(24);
      case 2 -> dice.nextInt(60) == 0 ? 495 + dice.nextInt(30) : 20 + dice.nextInt(4);
      default -> dice.nextInt(400) == 0 ? dice.nextInt(40_000) : dice.nextInt(300);
    };
    var value = new byte[length];
    dice.nextBytes(value);
    return value;
  }

  static long run(World world, String id, String kind, String name, long seed, long n, long now) {
    var dice = new SplittableRandom(seed);
    // An object keeps its habits for a while, so that its tables and timers change their forms.
    var habits = new SplittableRandom(mix(id.hashCode(), now / 25_000));
    int first = habits.nextInt(6), maps = 1 + habits.nextInt(3), sizes = habits.nextInt(4);
    int range = new int[] {6, 300, 20_000, 400_000}[habits.nextInt(4)];
    int reads = new int[] {0, 2, 30, 500}[habits.nextInt(4)], scans = new int[] {0, 0, 1, 40}[habits.nextInt(4)];
    int steps = 1 + dice.nextInt(new int[] {2, 8, 40}[habits.nextInt(3)]);
    int queued = habits.nextBoolean() ? 0 : 1 + habits.nextInt(5000), naming = habits.nextInt(4), lag = 1 + habits.nextInt(300);
    long hash = 0;
    if (kind.equals("answer")) world.cancel(name);
    if (!kind.equals("request")) steps = 1;
    for (int left = steps; left > 0; left--) {
      long i = world.step();
      int map = (first + dice.nextInt(maps)) % 6;
      long place = queued > 0 ? i : dice.nextInt(range);
      if (dice.nextInt(6) == 0) world.remove(map, key(map, place));
      else world.put(map, key(map, place), value(dice, sizes));
      if (queued > 0) world.remove(map, key(map, Math.abs(i - queued)));
      if (dice.nextInt(1000) < reads || dice.nextInt(20_000) == 0) {
        int read = dice.nextInt(4) == 0 ? dice.nextInt(6) : map;
        Object key = key(read, Math.abs(dice.nextBoolean() ? place - dice.nextInt(1 << dice.nextInt(18)) : dice.nextInt(range)));
        hash = mix(hash, world.get(read, key));
        if (dice.nextInt(4) == 0) world.put(read, key, value(dice, sizes));
      }
      if (dice.nextInt(1000) < scans) {
        hash = mix(hash, world.scan(map, dice.nextInt(4) == 0 ? null : key(map, dice.nextBoolean() ? place : dice.nextInt(range)), 1 + dice.nextInt(60)));
      }
      if (naming > 0 && kind.equals("request")) {
        world.set(timer(naming, i), dice.nextInt(500) > 0 ? 5000 : dice.nextInt(9000));
        if (dice.nextInt(300) > 0) world.cancel(timer(naming, i - lag));
        if (dice.nextInt(300) == 0) {
          String other = timer(naming, i + 20 - dice.nextInt(2 * lag + 20));
          for (int again = 1 + dice.nextInt(3); again > 0; again--) {
            if (dice.nextBoolean()) world.cancel(other); else world.set(other, dice.nextBoolean() ? 5000 : dice.nextInt(5000));
          }
        }
      }
    }
    if (kind.equals("request") && id.contains("fat")) {
      var value = new byte[dice.nextInt(8000)];
      dice.nextBytes(value);
      world.put(2, key(2, dice.nextInt(20_000)), value);
    }
    if (kind.equals("request") && id.contains("pay")) world.hold("h" + n + "." + now, 5000);
    if (kind.equals("request") && id.contains("del") && dice.nextInt(1500) == 0) world.delete();
    return hash;
  }

  static String timer(int naming, long i) {
    return naming == 1 ? "t" + i : naming == 2 ? "t" + Math.floorMod(i, 701) : "timer-with-a-long-name-" + Math.floorMod(i * 7919, 100_003);
  }
}
