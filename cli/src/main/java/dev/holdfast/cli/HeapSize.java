package dev.holdfast.cli;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The size of a node's heap, and the JVM flags that set it. By default it follows the memory and
 * the cores of the machine, or of the container. See {@code
 * journal/a-heap-that-follows-the-machine.md}.
 */
record HeapSize(long mebibytes) {
  static final int LARGE_HOST_CORES = 8;

  /** With so many cores for each, a local cluster's nodes touch their heaps as on a large host. */
  private static final int ROOMY_CORES = 4;

  private static final long LEAST_MIB = 256;
  private static final long USUAL_MIB = 2048;

  /** A larger heap takes longer to touch at the start, and one node's threads cannot use it. */
  private static final long MOST_MIB = 8192;

  private static final long MIB_PER_CORE = 1024;

  /** Prints the flags of {@code holdfast node}, which the launcher needs before that JVM starts. */
  public static void main(String[] args) {
    int cores = Runtime.getRuntime().availableProcessors();
    System.out.println(String.join(" ", ofNode(memoryMib(), cores).nodeFlags(cores)));
  }

  /** Reads the value of {@code --heap}. */
  static HeapSize parse(String text) {
    Matcher size =
        Pattern.compile("([1-9][0-9]{0,6})([mg])").matcher(text.toLowerCase(Locale.ROOT));
    if (!size.matches()) {
      throw new IllegalArgumentException("--heap takes a size such as 512m or 4g, not " + text);
    }
    return new HeapSize(Long.parseLong(size.group(1)) * (size.group(2).equals("g") ? 1024 : 1));
  }

  /** Sizes a node that cannot know how many others share its machine, and so leaves them room. */
  static HeapSize ofNode(long memoryMib, int cores) {
    return within(memoryMib, Math.min(memoryMib / 8, cores * MIB_PER_CORE));
  }

  /** Sizes each of so many nodes on this machine. */
  static HeapSize sharedBy(int nodes) {
    return sharedBy(nodes, memoryMib(), Runtime.getRuntime().availableProcessors());
  }

  static HeapSize sharedBy(int nodes, long memoryMib, int cores) {
    return within(memoryMib / nodes, Math.min(memoryMib / 4, cores * MIB_PER_CORE) / nodes);
  }

  /** A process needs three quarters of a small heap's size beside that heap. */
  private static HeapSize within(long processMib, long wantedMib) {
    long fitting = Math.min(Math.clamp(wantedMib, USUAL_MIB, MOST_MIB), processMib * 4 / 7);
    return new HeapSize(Math.max(fitting, LEAST_MIB));
  }

  /** The JVM reports a container's limit, if there is one. */
  private static long memoryMib() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }

  /** Returns the sizes that go with {@code large-host.options} or {@code small-host.options}. */
  List<String> nodeFlags(int cores) {
    return cores >= LARGE_HOST_CORES
        ? flags("-Xms" + most(), most())
        : flags("-XX:InitialHeapSize=" + half(), most());
  }

  /** Returns the flags of one among so many nodes of a local cluster. */
  List<String> sharedFlags(int nodes, int cores) {
    String touched = cores >= ROOMY_CORES * nodes ? most() : half();
    return flags("-Xms" + touched, touched);
  }

  private List<String> flags(String initial, String softMax) {
    return List.of("-Xmx" + mebibytes + "m", initial, "-XX:SoftMaxHeapSize=" + softMax);
  }

  private String most() {
    return mebibytes * 7 / 8 + "m";
  }

  private String half() {
    return mebibytes / 2 + "m";
  }
}
