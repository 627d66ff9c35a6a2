package dev.holdfast.bench.record;

import dev.holdfast.bench.plan.Traffic;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** All that goes into the report. Findings add up, across threads, processes and machines. */
public final class Findings {
  /** The count of the objects whose final state no node would give. */
  public static final String UNAUDITED = "objects never read for the audit";

  private static final int EXAMPLES_PER_CHECK_MAX = 4;
  private static final int OBJECTS_NAMED_MAX = 50;
  private static final int EXPLANATION_CHARS_MAX = 1000;

  /** Something that the contract forbids. */
  public record Wrong(Check check, String explanation) {
    @Override
    public String toString() {
      return check.label() + ": " + explanation;
    }
  }

  private final Timeline timeline = new Timeline();
  private final List<BitSet> answerMillis =
      Stream.generate(BitSet::new).limit(Traffic.values().length).toList();
  private final NodeCounts nodeCounts = new NodeCounts();
  private final Map<String, Long> counts = new TreeMap<>();
  private final List<Wrong> wrongs = new ArrayList<>();
  private final Map<Check, Long> wrongCounts = new EnumMap<>(Check.class);
  private final List<String> examples = new ArrayList<>();

  public Timeline timeline() {
    return timeline;
  }

  public NodeCounts nodeCounts() {
    return nodeCounts;
  }

  /** Notes how and when a request ended. */
  public void finished(Traffic traffic, Measure outcome, long dueMicros, long atMicros) {
    timeline.record(traffic, outcome, dueMicros, atMicros);
    if (outcome == Measure.GRANTED) timeline.tally(traffic, Measure.GRANTS, atMicros);
    if (outcome == Measure.REFUSED) {
      timeline.tally(traffic, Measure.REFUSALS, atMicros);
    } else if (outcome != Measure.UNANSWERED) {
      timeline.tally(traffic, Measure.ANSWERS, atMicros);
      answerMillis.get(traffic.ordinal()).set((int) (atMicros / 1000));
    }
  }

  /** The longest time with no answer at all, among those that overlap the given seconds. */
  public int longestStallMillis(Traffic traffic, int from, int to) {
    var answers = answerMillis.get(traffic.ordinal());
    int longest = 0;
    int before = answers.previousSetBit(from * 1000);
    for (int last = before < 0 ? from * 1000 : before; last < to * 1000; ) {
      int next = answers.nextSetBit(last + 1);
      if (next < 0) next = to * 1000;
      longest = Math.max(longest, next - last);
      last = next;
    }
    return longest;
  }

  public void count(String what, long howMany) {
    counts.merge(what, howMany, Long::sum);
  }

  public Map<String, Long> counts() {
    return counts;
  }

  /** Notes something that the contract forbids, which fails the run. */
  public void wrong(Check check, String explanation) {
    add(
        new Wrong(
            check,
            explanation.substring(0, Math.min(explanation.length(), EXPLANATION_CHARS_MAX))));
  }

  public List<Wrong> wrongs() {
    return wrongs;
  }

  public long wrongCount() {
    return wrongs.size();
  }

  public Map<Check, Long> wrongCounts() {
    return wrongCounts;
  }

  /** The counts of each kind for the objects that have most, which begin their explanations. */
  public Map<String, Long> wrongCountsByObject() {
    var all = new HashMap<String, Long>();
    for (var wrong : wrongs) {
      int end = wrong.explanation().indexOf(": ");
      if (end > 0)
        all.merge(wrong.explanation().substring(0, end + 2) + wrong.check().label(), 1L, Long::sum);
    }
    var most = new LinkedHashMap<String, Long>();
    all.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(OBJECTS_NAMED_MAX)
        .forEachOrdered(it -> most.put(it.getKey(), it.getValue()));
    return most;
  }

  /** The first few of each kind. */
  public List<String> wrongExamples() {
    return examples;
  }

  public void add(Findings other) {
    timeline.add(other.timeline);
    nodeCounts.add(other.nodeCounts);
    for (int i = 0; i < answerMillis.size(); i++) answerMillis.get(i).or(other.answerMillis.get(i));
    other.counts.forEach(this::count);
    other.wrongs.forEach(this::add);
  }

  private void add(Wrong wrong) {
    wrongs.add(wrong);
    if (wrongCounts.merge(wrong.check(), 1L, Long::sum) <= EXAMPLES_PER_CHECK_MAX) {
      examples.add(wrong.toString());
    }
  }

  public byte[] encode() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    timeline.write(out);
    nodeCounts.write(out);
    for (var answers : answerMillis) {
      out.writeInt(answers.cardinality());
      for (int millis : answers.stream().toArray()) out.writeInt(millis);
    }
    out.writeInt(counts.size());
    for (var count : counts.entrySet()) {
      out.writeUTF(count.getKey());
      out.writeLong(count.getValue());
    }
    // A collapsed sale can have millions, much alike, and they must fit in one frame.
    try (var packed =
        new DataOutputStream(new BufferedOutputStream(new DeflaterOutputStream(bytes)))) {
      packed.writeInt(wrongs.size());
      for (var wrong : wrongs) {
        packed.writeByte(wrong.check().ordinal());
        packed.writeUTF(wrong.explanation());
      }
    }
    return bytes.toByteArray();
  }

  public static Findings decode(byte[] bytes) throws IOException {
    var in = new DataInputStream(new ByteArrayInputStream(bytes));
    var findings = new Findings();
    findings.timeline.read(in);
    findings.nodeCounts.read(in);
    for (var answers : findings.answerMillis) {
      for (int left = in.readInt(); left > 0; left--) answers.set(in.readInt());
    }
    for (int left = in.readInt(); left > 0; left--) findings.count(in.readUTF(), in.readLong());
    try (var packed = new DataInputStream(new BufferedInputStream(new InflaterInputStream(in)))) {
      for (int left = packed.readInt(); left > 0; left--) {
        findings.wrong(Check.values()[packed.readByte()], packed.readUTF());
      }
    }
    return findings;
  }
}
