package dev.holdfast.bench;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import dev.holdfast.bench.load.Rehearsal;
import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.provider.Provider;
import dev.holdfast.bench.provider.ProviderRehearsal;
import dev.holdfast.bench.provider.Referral;
import dev.holdfast.bench.record.RunClock;
import dev.holdfast.bench.team.Team;
import dev.holdfast.bench.watch.Watchers;
import dev.holdfast.bench.watch.WatchersRehearsal;
import dev.holdfast.bench.wire.Fatal;
import dev.holdfast.bench.wire.Loop;
import dev.holdfast.bench.wire.Trust;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A process that a worker starts to play one {@link Role}. It ends when its line to the hub does.
 */
public final class Child {
  private static final int OWN_ARGUMENTS = 4;

  /** The most that ZGC can map under Linux's usual limit on mappings. */
  private static final long HEAP_MB_MAX = 32_000;

  private Child() {}

  private record ProviderPart(Provider provider, RunClock clock) implements Part {
    @Override
    public List<Loop> loops() {
      return provider.loops();
    }

    @Override
    public void run() throws InterruptedException {
      provider.runOutages(clock);
    }
  }

  /**
   * Starts those of a worker's children that play these parts, and hands them the worker's own
   * flags.
   */
  static List<Process> startAll(
      Plan plan, List<Role> parts, InetSocketAddress hub, List<String> flags) throws IOException {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long heapMbMax = Math.min((memory >> 20) * 6 / 10, HEAP_MB_MAX);
    var roles = Role.allFor(plan).stream().filter(parts::contains).toList();
    var children = new ArrayList<Process>();
    for (int i = 0; i < roles.size(); i++) {
      var role = roles.get(i);
      long heapMb = Math.min(role.heapBytes(plan) >> 20, heapMbMax / roles.size());
      var command =
          new ArrayList<>(
              List.of(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-XX:+UseZGC",
                  "-XX:+AlwaysPreTouch",
                  "-XX:+PerfDisableSharedMem",
                  "-XX:+ExitOnOutOfMemoryError",
                  "-Xms" + heapMb + "m",
                  "-XX:SoftMaxHeapSize=" + heapMb + "m",
                  "-Xmx" + heapMbMax + "m",
                  "--enable-native-access=ALL-UNNAMED",
                  "-Dio.netty.leakDetection.level=disabled",
                  "-Dio.netty.allocator.type=pooled",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Child.class.getName(),
                  role.name(),
                  Integer.toString(i - roles.indexOf(role)),
                  hub.getHostString(),
                  Integer.toString(hub.getPort())));
      command.addAll(1, role.compilerOptions());
      Trust.bequest().ifPresent(option -> command.add(1, option));
      command.addAll(flags);
      children.add(new ProcessBuilder(command).inheritIO().start());
    }
    return children;
  }

  public static void main(String[] args) throws InterruptedException {
    var role = Role.valueOf(args[0]);
    var hub = new InetSocketAddress(args[2], Integer.parseInt(args[3]));
    var workload = Main.parse(Arrays.copyOfRange(args, OWN_ARGUMENTS, args.length));
    int auditorOf = role == Role.BUYERS ? workload.run.worker : -1;
    try (var team = new Team(hub, auditorOf, () -> Runtime.getRuntime().halt(Fatal.EXIT_CODE))) {
      Trust.inherit();
      var setup = workload.setup(team);
      part(role, Integer.parseInt(args[1]), workload, setup, team).play(team, setup.plan());
    } catch (IOException | IllegalStateException e) {
      System.err.println("bench: " + e.getMessage());
      System.exit(Fatal.EXIT_CODE);
    }
  }

  private static Part part(Role role, int index, Workload workload, Setup setup, Team team)
      throws IOException, InterruptedException {
    boolean rehearse = setup.plan().warmupSeconds() == 0 || setup.plan().hot().mix() != null;
    return switch (role) {
      case BUYERS -> {
        if (rehearse) Rehearsal.run(setup);
        yield new BuyersPart(setup, team, workload.run.lagSample);
      }
      case PROVIDER -> {
        var options = workload.run;
        var settings = workload.provider(setup.plan());
        if (rehearse) ProviderRehearsal.run(setup, settings);
        var provider =
            new Provider(
                setup,
                options.providerAddress(),
                settings,
                options.otherProvider == null ? null : new Referral(options.otherProvider));
        yield new ProviderPart(provider, setup.clock());
      }
      case WATCHERS -> {
        if (rehearse) WatchersRehearsal.run(setup);
        yield new WatchersPart(new Watchers(setup, index));
      }
    };
  }

  /** The audit needs far more heap than the run, and may take its time getting it. */
  static void letHeapGrow() {
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(Runtime.getRuntime().maxMemory()));
  }
}
