import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.*;
import java.net.*;
import java.net.http.*;
import java.nio.*;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.regex.*;

/**
 * Clients, watchers and a provider for {@link Replay}. Its arguments are ports, objects, the number of clients and the file of leap.c.
 * The first line on its input ends the load. For that and each later one, it replays every journal on plain maps.
 */
public final class Judge {
  record Answer(int status, String body) {}
  record Sent(String id, long seed, long at, long leaped, Answer answer) {}
  record Seen(long n, long chain) {}

  static final Pattern NUMBER = Pattern.compile("\"(\\w+)\":(-?\\d+)");
  static final Map<String, LongAdder> counts = new ConcurrentSkipListMap<>();
  static final Map<String, List<Sent>> sent = new HashMap<>();
  static final Map<String, Set<Seen>> seen = new HashMap<>();
  static final Map<String, AtomicLong> highest = new HashMap<>();
  static final Map<String, Long> approved = new ConcurrentHashMap<>();
  static final AtomicInteger wrongs = new AtomicInteger();
  static volatile boolean isOver;
  static ByteBuffer leaps;
  static int[] ports;
  static String[] ids;

  /** Returns by how many seconds the nodes' monotonic clocks have leaped. */
  static long leaped() {
    return leaps.getLong(0);
  }

  static long count(String what) {
    var it = counts.computeIfAbsent(what, _ -> new LongAdder());
    it.increment();
    return it.sum();
  }

  static void expect(boolean holds, String rule, Object... detail) {
    if (!holds && wrongs.incrementAndGet() > 0 && count("WRONG " + rule) <= 5) System.out.println("WRONG " + rule + " " + Arrays.toString(detail));
  }

  static long field(String json, String name) {
    for (var it = NUMBER.matcher(json); it.find(); ) if (it.group(1).equals(name)) return Long.parseLong(it.group(2));
    throw new IllegalArgumentException(json);
  }

  static void sleep(long millis) {
    java.util.concurrent.locks.LockSupport.parkNanos(millis * 1_000_000);
  }

  /** Returns a message's head in lower case, and its body. */
  static String[] read(InputStream in) throws IOException {
    var head = new StringBuilder();
    for (int last = 0; last != 0x0d0a0d0a; ) {
      int next = in.read();
      if (next < 0) throw new EOFException();
      head.append(Character.toLowerCase((char) next));
      last = last << 8 | next;
    }
    int at = head.indexOf("content-length:");
    int length = at < 0 ? 0 : Integer.parseInt(head.substring(at + 15, head.indexOf("\r", at)).strip());
    byte[] body = in.readNBytes(length);
    if (body.length < length) throw new EOFException();
    return new String[] {head.toString(), new String(body, ISO_8859_1)};
  }

  static final class Client {
    Socket socket;
    InputStream in;

    /** Repeats until the answer is final. */
    Answer ask(String method, String path, String key) {
      while (true) {
        try {
          if (socket == null) {
            socket = new Socket();
            socket.connect(new InetSocketAddress("127.0.0.1", ports[ThreadLocalRandom.current().nextInt(ports.length)]), 1000);
            socket.setSoTimeout(path.contains("digest") ? 60_000 : 6000);
            in = new BufferedInputStream(socket.getInputStream());
          }
          socket.getOutputStream().write((method + " " + path + " HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n" + (key == null ? "" : "Idempotency-Key: " + key + "\r\n") + "\r\n").getBytes(ISO_8859_1));
          String[] got = read(in);
          int status = Integer.parseInt(got[0].substring(9, 12));
          count("" + status);
          if (got[0].contains("connection: close") || ThreadLocalRandom.current().nextInt(500) == 0) close();
          if (status != 429 && status != 503) return new Answer(status, got[1]);
        } catch (IOException e) {
          count("broken");
          close();
        }
        sleep(100);
      }
    }

    void close() {
      try {
        socket.close();
      } catch (IOException _) {
      }
      socket = null;
    }

    Answer order(String id, long seed, long at) {
      String key = switch ((int) (seed % 4)) {
        case 0 -> Long.toString(seed, 36);
        case 1 -> "order-" + at + "-" + seed;
        case 2 -> new UUID(Script.mix(1, seed), seed).toString();
        default -> "~" + seed;
      };
      return ask("POST", "/t/" + id + "?seed=" + seed + "&at=" + at, key);
    }
  }

  static void buy(String id) {
    var client = new Client();
    var dice = ThreadLocalRandom.current();
    List<Sent> all = sent.get(id);
    while (!isOver) {
      int what = dice.nextInt(10);
      if (what == 0 && !all.isEmpty()) {
        Sent old = all.get(all.size() - 1 - dice.nextInt(Math.min(all.size(), 1 << dice.nextInt(22))));
        if (leaped() - old.leaped > 2700) continue;
        Answer again = client.order(id, old.seed, old.at);
        count("repeats");
        expect(again.equals(old.answer), "a repeat got another answer", old, again);
      } else if (what == 1) {
        long floor = highest.get(id).get();
        Answer view = client.ask("GET", "/t/" + id, null);
        expect(view.status == 200, "a read failed", id, view);
        if (view.status == 200) see(id, field(view.body, "n"), field(view.body, "chain"), floor);
      } else {
        long seed = dice.nextLong(Long.MAX_VALUE), at = System.currentTimeMillis(), leaped = leaped();
        Answer answer = client.order(id, seed, at);
        expect(answer.status == (seed % 211 == 0 ? 400 : 200), "a request failed", id, answer);
        if (answer.status == 200) highest.get(id).accumulateAndGet(field(answer.body, "n"), Math::max);
        all.add(new Sent(id, seed, at, leaped, answer));
      }
    }
  }

  static void see(String id, long n, long chain, long floor) {
    expect(n >= floor || id.contains("del"), "a view is stale", id, n, floor);
    seen.get(id).add(new Seen(n, chain));
    highest.get(id).accumulateAndGet(n, Math::max);
  }

  static void watch(HttpClient http, String id) {
    var dice = ThreadLocalRandom.current();
    while (!isOver) {
      var ended = new CompletableFuture<Void>();
      long floor = highest.get(id).get();
      var listener = new WebSocket.Listener() {
        final StringBuilder text = new StringBuilder();
        long version = -1, n, chain;

        public CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean last) {
          text.append(part);
          if (last) {
            String it = text.toString();
            text.setLength(0);
            expect(field(it, "version") >= version, "a feed went back", id, version, it);
            if (it.contains("\"view\"")) {
              n = field(it, "n");
              chain = field(it, "chain");
              count("wholes");
            } else {
              expect(field(it, "from") == version, "a feed has a gap", id, version, field(it, "from"));
              for (var by = NUMBER.matcher(it); by.find(); ) {
                if (by.group(1).equals("by")) { n++; chain = Script.mix(chain, Long.parseLong(by.group(2))); }
              }
              count("pushes");
            }
            if (!id.contains("mute") && !id.contains("del") || it.contains("\"view\"")) see(id, n, chain, version < 0 ? floor : 0);
            version = field(it, "version");
          }
          socket.request(1);
          return null;
        }

        public CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
          count("closed " + code);
          ended.complete(null);
          return null;
        }

        public void onError(WebSocket socket, Throwable error) {
          ended.complete(null);
        }
      };
      try {
        var socket = http.newWebSocketBuilder().buildAsync(URI.create("ws://127.0.0.1:" + ports[dice.nextInt(ports.length)] + "/t/" + id + "/feed"), listener).get(10, TimeUnit.SECONDS);
        ended.completeOnTimeout(null, dice.nextInt(30_000), TimeUnit.MILLISECONDS).get();
        socket.abort();
      } catch (ExecutionException | TimeoutException | InterruptedException _) {
        sleep(300);
      }
    }
  }

  /** One charge in a hundred is refused for its first seven seconds, and a few more for one. */
  static void provide(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      for (var in = new BufferedInputStream(socket.getInputStream()); ; ) {
        String body = read(in)[1];
        String[] words = body.split("\"");
        String name = words[3] + "/" + words[7];
        long age = System.currentTimeMillis() - Long.parseLong(name.substring(name.lastIndexOf('.') + 1)), lot = Math.floorMod(Script.mix(0, name.hashCode()), 100);
        boolean refuses = age < (lot == 0 ? 7000 : lot < 4 ? 1000 : 0);
        approved.putIfAbsent(name, Long.MAX_VALUE);
        socket.getOutputStream().write(("HTTP/1.1 " + (refuses ? "409" : "200") + " X\r\nContent-Length: " + body.length() + "\r\n\r\n" + body).getBytes(ISO_8859_1));
        if (!refuses) approved.merge(name, System.currentTimeMillis(), Math::min);
      }
    } catch (IOException _) {
    }
  }

  static final class Model implements Script.World {
    record Due(long millis, String name) {}

    final List<TreeMap<Object, Long>> maps = new ArrayList<>();
    final Map<String, Long> timers = new HashMap<>();
    final TreeSet<Due> plain = new TreeSet<>(Comparator.comparingLong(Due::millis).thenComparing(Due::name));
    final Set<String> open = new HashSet<>(), made;
    long steps, n, chain, now;
    boolean isDeleted;

    Model(Set<String> made) {
      this.made = made;
      for (String _ : Script.MAPS) maps.add(new TreeMap<>());
    }

    public long get(int map, Object key) { return maps.get(map).getOrDefault(key, 0L); }
    public void put(int map, Object key, byte[] value) { maps.get(map).put(key, Script.hashOf(value)); }
    public void remove(int map, Object key) { maps.get(map).remove(key); }
    public long step() { return ++steps; }
    public void set(String name, long millis) { cancel(name); timers.put(name, now + millis); plain.add(new Due(now + millis, name)); }
    public void cancel(String name) { if (timers.remove(name) instanceof Long due) plain.remove(new Due(due, name)); }
    public void hold(String name, long millis) { timers.put(name, now + millis); open.add(name); made.add(name); }
    public void delete() { isDeleted = true; }

    public long scan(int map, Object after, int limit) {
      long hash = 0;
      for (var row : (after == null ? maps.get(map) : maps.get(map).tailMap(after, false)).entrySet()) {
        if (limit-- == 0) break;
        hash = Script.mix(Script.mix(hash, row.getKey().hashCode()), row.getValue());
      }
      return hash;
    }
  }

  static void judge(String id) {
    var client = new Client();
    var made = new HashSet<String>();
    var model = new Model(made);
    var requests = new HashMap<Long, Script.Entry>();
    var views = new HashSet<>(Set.of(new Seen(0, 0)));
    long after = 0;
    for (int waits = 0; waits < 60; ) {
      String page = client.ask("GET", "/t/" + (id.contains("far") ? "log-" : "") + id + "/journal?after=" + after, null).body;
      if (page.isEmpty()) {
        if (model.timers.isEmpty() && model.open.isEmpty() && field(client.ask("GET", "/t/" + id, null).body, "n") == model.n && waits > 1) break;
        waits++;
        sleep(1000);
      }
      for (String line : page.lines().toList()) {
        String[] w = line.split(",");
        var it = new Script.Entry(w[1], w[2], Long.parseLong(w[3]), Long.parseLong(w[4]), Long.parseLong(w[5]), Long.parseLong(w[6]), Long.parseLong(w[7]));
        expect(Long.parseLong(w[0]) == ++after && it.n() == ++model.n, "the journal has a gap", id, line, model.n);
        count(it.kind());
        model.now = it.now();
        long first = model.plain.isEmpty() ? Long.MAX_VALUE : model.plain.first().millis;
        switch (it.kind()) {
          case "request" -> {
            expect(requests.put(it.seed(), it) == null, "a request ran twice", id, it);
            expect(first >= it.at() - 900 || Boolean.getBoolean("back"), "a request passed a late timer", id, it, first);
          }
          case "timer" -> {
            long due = model.timers.getOrDefault(it.name(), Long.MAX_VALUE);
            expect(due <= it.now(), "a timer fired that was not due", id, it, due);
            expect(due <= first || due > it.now() || id.contains("throw"), "a timer fired out of order", id, it, due, first);
            long approval = approved.getOrDefault(id + "/" + it.name(), Long.MAX_VALUE);
            expect(approval >= due, "a time-out passed its answer", id, it, due, approval);
            model.cancel(it.name());
          }
          default -> expect(it.kind().equals("answer") && model.open.remove(it.name()), "an answer was not awaited", id, it);
        }
        expect(Script.run(model, id, it.kind(), it.name(), it.seed(), it.n(), it.now()) == it.hash(), "a turn read something else", id, it);
        model.chain = Script.mix(model.chain, it.seed() ^ it.now());
        views.add(new Seen(model.n, model.chain));
        model = model.isDeleted ? new Model(made) : model;
      }
    }
    expect(model.timers.isEmpty(), "timers never fired", id, model.timers.size(), model.timers.entrySet().stream().limit(5).toList());
    expect(model.open.isEmpty(), "calls were never answered", id, model.open.size());
    for (Sent it : sent.get(id)) {
      var entry = requests.get(it.seed);
      boolean isSame = entry != null && it.answer.status == 200 && entry.n() == field(it.answer.body, "n") && entry.now() == field(it.answer.body, "now");
      expect(it.answer.status == 200 ? isSame : entry == null, "an answer is not in the journal", it, entry);
    }
    for (Seen it : seen.get(id)) expect(views.contains(it), "a view never was", id, it);
    for (String name : approved.keySet()) expect(!name.startsWith(id + "/") || made.contains(name.substring(id.length() + 1)), "a call was never made", name);
    for (String name : made) expect(id.contains("del") || approved.containsKey(id + "/" + name), "a call never came", id, name);
    for (int map = 0; map < 6; map++) {
      Answer digest = client.ask("GET", "/t/" + id + "/digest?map=" + map, null);
      expect(digest.body.equals("" + model.scan(map, null, -1)), "a map differs", id, map, digest);
    }
  }

  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, e) -> { e.printStackTrace(); Runtime.getRuntime().halt(2); });
    ports = Arrays.stream(args[0].split(",")).mapToInt(Integer::parseInt).toArray();
    leaps = FileChannel.open(Path.of(args[3])).map(FileChannel.MapMode.READ_ONLY, 0, 8).order(ByteOrder.nativeOrder());
    ids = args[1].split(",");
    var provider = new ServerSocket(23999, 4096, InetAddress.getLoopbackAddress());
    Thread.ofPlatform().daemon().start(() -> {
      try {
        while (true) { var socket = provider.accept(); Thread.startVirtualThread(() -> provide(socket)); }
      } catch (IOException e) { throw new UncheckedIOException(e); }
    });
    for (String id : ids) {
      sent.put(id, Collections.synchronizedList(new ArrayList<>()));
      seen.put(id, ConcurrentHashMap.newKeySet());
      highest.put(id, new AtomicLong());
    }
    var buyers = new ArrayList<Thread>();
    var http = HttpClient.newHttpClient();
    for (int i = 0; i < Integer.parseInt(args[2]); i++) {
      String id = ids[i % ids.length];
      buyers.add(Thread.startVirtualThread(() -> buy(id)));
      if (i < 24) Thread.startVirtualThread(() -> watch(http, id));
    }
    Thread.startVirtualThread(() -> { while (!isOver) { sleep(15_000); System.out.println(counts); } });
    var orders = new BufferedReader(new InputStreamReader(System.in));
    while (orders.readLine() != null) {
      isOver = true;
      for (Thread buyer : buyers) buyer.join();
      var judges = Arrays.stream(ids).map(id -> Thread.startVirtualThread(() -> judge(id))).toList();
      for (Thread judge : judges) judge.join();
      System.out.println(counts);
      System.err.println("judged");
    }
    System.exit(wrongs.get() > 0 ? 1 : 0);
  }
}
