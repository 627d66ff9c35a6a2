package dev.holdfast.bench.cluster;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Makes up further nodes, by carrying on from the last two in the way that they differ. */
final class NewNodes {
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  private NewNodes() {}

  static List<Node> after(List<Node> nodes, int count) {
    var all = new ArrayList<>(nodes);
    for (int i = 0; i < count; i++) all.add(next(all.get(all.size() - 2), all.getLast()));
    return all.subList(nodes.size(), all.size());
  }

  private static Node next(Node before, Node last) {
    var command =
        IntStream.range(0, last.command().size())
            .mapToObj(i -> next(before.command().get(i), last.command().get(i)))
            .toList();
    return new Node(
        next(before.name(), last.name()),
        0,
        URI.create(next(before.http().toString(), last.http().toString())),
        URI.create(next(String.valueOf(before.admin()), String.valueOf(last.admin()))),
        next(before.data(), last.data()),
        command);
  }

  private static String next(String before, String last) {
    var earlier = NUMBER.matcher(before);
    return NUMBER
        .matcher(last)
        .replaceAll(number ->
            !earlier.find() || earlier.group().equals(number.group())
                ? number.group()
                : Long.toString(
                    2 * Long.parseLong(number.group()) - Long.parseLong(earlier.group())));
  }
}
