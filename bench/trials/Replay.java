package dev.holdfast.server.store;
import java.io.*; import java.nio.file.*; import java.util.*; import java.util.concurrent.*;
import dev.holdfast.replication.port.Store; import dev.holdfast.replication.log.*;
public class Replay {
  static List<List<Store.Fold>> read(String f) throws Exception {
    var all = new ArrayList<List<Store.Fold>>();
    try (var in = new DataInputStream(new BufferedInputStream(new FileInputStream(f)))) {
      while (true) { in.readLong(); var fs = new ArrayList<Store.Fold>();
        for (int n = in.readInt(); n > 0; n--) { int s = in.readInt(); var cs = new ArrayList<byte[]>();
          for (int m = in.readInt(); m > 0; m--) { var b = new byte[in.readInt()]; in.readFully(b); cs.add(b); }
          fs.add(new Store.Fold(s, cs, new LogPoint(1, all.size()))); }
        all.add(fs); }
    } catch (EOFException e) {}
    return all;
  }
  static Map<String, Long> cpu() throws Exception {
    var m = new TreeMap<String, Long>();
    for (var t : new File("/proc/self/task").listFiles()) try { m.merge(Files.readString(t.toPath().resolve("comm")).trim().replaceAll("[#\\d]+", ""), Long.parseLong(Files.readString(t.toPath().resolve("schedstat")).split(" ")[0]), Long::sum); } catch (IOException e) {}
    return m;
  }
  public static void main(String[] a) throws Exception {
    var all = read(a[0]); int laps = Integer.parseInt(a[1]);
    if (laps == 0) {
      var m = new TreeMap<String, long[]>(); var live = new HashMap<String, String>();
      for (var fs : all) for (var f : fs) for (var c : f.changes()) for (var r = new ChangeReader(c); r.next(); ) {
        byte[] k = r.key(); String n = "k" + k[0];
        if (k[0] >= 8 && k[0] != 11) { int p = 9; String t = new String(k, p + 1, k[p]); p += 1 + k[p]; String id = new String(k, p + 1, k[p]); p += 1 + k[p];
          n = t + (id.endsWith("-0") ? "0" : "") + " " + n; if (k[0] <= 9) n += " " + k[p]; if (k[0] == 8 && k[p] == 'm') n += new String(k, p + 2, k[p + 1]); }
        long[] s = m.computeIfAbsent(n, _ -> new long[4]); s[r.isDelete() ? 1 : 0]++; s[2] += k.length; s[3] += r.valueLength(); }
      m.forEach((k, s) -> { if (s[0] > 2000) System.out.printf("%-34s put %8d del %8d key %4d value %5d%n", k, s[0], s[1], s[2] / (s[0] + s[1]), s[3] / s[0]); });
      return;
    }
    Path d = Files.createTempDirectory("db"); Databases.loadLibrary(Files.createTempDirectory("lib"));
    var store = new RocksStore(Catalog.create(d, 1), 1, Runnable::run, t -> { t.printStackTrace(); System.exit(1); });
    Map<String, Long> before = null; long bytes = 0;
    for (int lap = 0; lap <= laps; lap++) {
      if (lap > 0) for (var fs : all) for (var f : fs) for (var c : f.changes()) for (var r = new ChangeReader(c); r.next(); ) {
        if (r.isDelete() || r.isDeleteRange()) continue;
        byte[] k = r.key(); int e = r.valueStart() - (r.valueLength() < 128 ? 1 : 2), n = k.length;
        if (k[0] == 13 && n > 60) c[e - 28] ^= lap ^ (lap - 1);
        else if (k[0] == 8 && k[n - 4] == (byte) 0x83 && k[n - 5] == 's') { if (k[n - 6] == 'd') c[e - 3] += 16; else c[e - 1] ^= lap ^ (lap - 1); }
        else if (k[0] == 8 && k[n - 2] == (byte) 0x81 && k[n - 3] == 's' && k[n - 4] == 't') c[e - 1] += 3; }
      if (lap == 1) before = cpu();
      for (var fs : all) { var copy = new ArrayList<Store.Fold>();
        for (var f : fs) { copy.add(new Store.Fold(f.shard(), f.changes(), f.through())); for (var c : f.changes()) bytes += c.length; }
        var done = new CompletableFuture<Void>(); store.fold(copy, () -> done.complete(null)); done.join();
        if (bytes > 64 << 20) { bytes = 0; var cp = new CompletableFuture<Void>(); store.checkpoint(new Store.Checkpoint(1, 1), () -> cp.complete(null)); cp.join(); } }
    }
    Thread.sleep(1000); var b = before;
    cpu().forEach((k, v) -> { long ms = (v - b.getOrDefault(k, 0L)) / 1000000 / laps; if (ms > 20) System.out.print(k + " " + ms + ", "); });
    System.out.println(store.counters()); store.close(); new ProcessBuilder("rm", "-r", d.toString()).start().waitFor();
  }
}
