package dev.holdfast.bench.record;

import dev.holdfast.bench.plan.Traffic;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** All that goes into the report. Findings add up, across threads, processes and machines. */
public final class Findings {
  /** The count of the objects whose final state no node would give. */
  public static final String UNAUDITED = "objects never read for the audit";

  private static final int EXAMPLES_MAX = 20;
  private static final int EXAMPLES_PER_CHECK_MAX = 4;
  private static final String WRONG = "wrong";

  private final Timeline timeline = new Timeline();
  private final List<BitSet> answerMillis =
      Stream.generate(BitSet::new).limit(Traffic.values().length).toList();
  private final NodeCounts nodeCounts = new NodeCounts();
  private final Map<String, Long> counts = new TreeMap<>();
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
  public void wrong(String explanation) {
    count(WRONG, 1);
    addExample(explanation);
  }

  /** The same, for a check whose failures are also counted by themselves. */
  public void wrong(Check check, String explanation) {
    count(WRONG + ": " + check.label(), 1);
    wrong(check.label() + ": " + explanation);
  }

  public long wrongCount() {
    return counts.getOrDefault(WRONG, 0L);
  }

  public List<String> wrongExamples() {
    return examples;
  }

  public void add(Findings other) {
    timeline.add(other.timeline);
    nodeCounts.add(other.nodeCounts);
    for (int i = 0; i < answerMillis.size(); i++) answerMillis.get(i).or(other.answerMillis.get(i));
    other.counts.forEach(this::count);
    other.examples.forEach(this::addExample);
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
    out.writeInt(examples.size());
    for (var example : examples) out.writeUTF(example);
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
    for (int left = in.readInt(); left > 0; left--) findings.addExample(in.readUTF());
    return findings;
  }

  private void addExample(String explanation) {
    if (examples.size() < EXAMPLES_MAX && !hasEnoughLike(explanation)) {
      examples.add(explanation.substring(0, Math.min(explanation.length(), 1000)));
    }
  }

  /** One check that fails all the time must leave room for the examples of the others. */
  private boolean hasEnoughLike(String explanation) {
    return Arrays.stream(Check.values())
        .map(check -> check.label() + ": ")
        .filter(explanation::startsWith)
        .anyMatch(label ->
            examples.stream().filter(it -> it.startsWith(label)).count() >= EXAMPLES_PER_CHECK_MAX);
  }
}
