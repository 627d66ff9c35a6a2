import dev.holdfast.client.*;
import java.io.FileInputStream;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.*;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.*;
import tools.jackson.databind.json.JsonMapper;

/**
 * Uses desks through the Java client, and prints what it sees as lines of JSON, until its input ends.
 * Its arguments are the certificates to trust, its number, the nodes, the desks, and the threads that write, read and watch.
 * A fourth count, if it is not 0, has it use only those nodes.
 */
public final class Backend {
  record Entry(long op, String pad, boolean refuse, boolean mute) {}
  record Top(long n, long sum, String pad) {}
  record Add(long op, String pad) {}
  record Seen(long n, long sum, String caller, String nonce, String by) {}

  static final Route<Entry, Seen> ADD = Route.post("/desks/{id}", Entry.class, Seen.class);
  static final Route<Void, Seen> READ = Route.get("/desks/{id}", Seen.class);
  static final JsonMapper JSON = new JsonMapper();
  static final AtomicLong OPS = new AtomicLong();
  static volatile boolean isOver;
  static Holdfast holdfast;
  static String user;
  static String[] desks;

  public static void main(String[] args) throws Exception {
    OPS.set(Long.parseLong(args[1]) * 10_000_000);
    user = "user" + args[1];
    desks = args[3].split(",");
    var builder = Holdfast.at(args[2].split(",")).tls(trusting(args[0]));
    builder.credentials(() -> Map.of("Authorization", "Bearer " + user + "." + (System.currentTimeMillis() + 45_000)));
    holdfast = (args.length > 7 && !args[7].equals("0") ? builder.onlyTheseNodes() : builder).build();
    var threads = new ArrayList<Thread>();
    for (int i = 0; i < Integer.parseInt(args[4]); i++) threads.add(repeat(Backend::write));
    for (int i = 0; i < Integer.parseInt(args[5]); i++) threads.add(repeat(Backend::read));
    for (int i = 0; i < Integer.parseInt(args[6]); i++) watch(desks[i % desks.length], user + "-" + i);
    System.in.read();
    isOver = true;
    for (Thread thread : threads) thread.join();
    say("is", "quiet");
    System.in.read();
    System.exit(0);
  }

  static Thread repeat(Runnable work) {
    var thread = new Thread(() -> {
      while (!isOver) {
        work.run();
        java.util.concurrent.locks.LockSupport.parkNanos((300 - System.currentTimeMillis() % 300) * 1_000_000);
      }
    });
    thread.start();
    return thread;
  }

  static void write() {
    var dice = ThreadLocalRandom.current();
    long op = OPS.incrementAndGet();
    String desk = desks[dice.nextInt(desks.length)];
    var entry = new Entry(op, dice.nextInt(60) == 0 ? "é座".repeat(dice.nextInt(40_000)) : "", dice.nextInt(5) == 0, dice.nextInt(50) == 0);
    send("write", desk, op, ADD.at(desk).with(entry));
  }

  static void read() {
    String desk = desks[(int) (System.currentTimeMillis() / 20_000 % desks.length)];
    send("read", desk, OPS.incrementAndGet(), READ.at(desk));
  }

  static void send(String kind, String desk, long op, Call<?, Seen> call) {
    long began = System.currentTimeMillis();
    try {
      say("is", kind, "desk", desk, "op", op, "user", user, "began", began, "end", "ok", "seen", holdfast.send(call.query("nonce", op)));
    } catch (RuntimeException e) {
      say("is", kind, "desk", desk, "op", op, "user", user, "began", began, "end", e.getClass().getSimpleName(), "why", e + " " + e.getCause());
    }
  }

  static void watch(String desk, String name) {
    holdfast.watch("/desks/" + desk + "/feed", Top.class, Add.class, new Watch.Listener<>() {
      long n, sum;

      public void view(long version, Top view) {
        n = view.n();
        sum = view.sum();
        show(version);
      }

      public void change(long version, Add add) {
        n++;
        sum = (sum * 31 + add.op()) % 1_000_000_007L;
        show(version);
      }

      private void show(long version) {
        say("is", "view", "desk", desk, "watch", name, "version", version, "seen", Map.of("n", n, "sum", sum));
      }
    }).ended().whenComplete((unused, why) -> say("is", "ended", "watch", name, "why", String.valueOf(why)));
  }

  static void say(Object... pairs) {
    var line = new HashMap<Object, Object>(Map.of("at", System.currentTimeMillis()));
    for (int i = 0; i < pairs.length; i += 2) line.put(pairs[i], pairs[i + 1]);
    System.out.println(JSON.writeValueAsString(line));
  }

  static SSLContext trusting(String file) throws Exception {
    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    try (var in = new FileInputStream(file)) {
      for (var it : CertificateFactory.getInstance("X.509").generateCertificates(in)) store.setCertificateEntry("c" + store.size(), it);
    }
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    var context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
