package dev.holdfast.host.release;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /releases}: what each node runs.
 *
 * @param format the one that the cluster has switched on
 * @param absent the nodes that are neither running nor declared lost
 * @param deploys sentences on a deploy that is under way or has failed
 * @param deployed the cluster's jar, unless nothing has been deployed
 * @param astray the running nodes that have not switched to the jar that they were given
 */
public record Rollout(
    int format,
    List<Node> nodes,
    List<String> absent,
    List<String> deploys,
    @Nullable String deployed,
    List<String> astray) {
  /** Nodes of an earlier release say nothing of deploys. */
  public Rollout {
    deploys = Objects.requireNonNullElse(deploys, List.of());
    astray = Objects.requireNonNullElse(astray, List.of());
  }

  /** For a cluster on which nothing has been deployed. */
  public Rollout(int format, List<Node> nodes, List<String> absent, List<String> deploys) {
    this(format, nodes, absent, deploys, null, List.of());
  }

  /** A running node, with the name and digest of its application's jar. */
  public record Node(String name, Build build, String jar) {}

  /** The newest format that every running node has. */
  public int sharedFormat() {
    return nodes.stream().mapToInt(it -> it.build.formats().newest()).min().orElse(format);
  }

  public List<Node> unableToLinkTo(Build build) {
    return nodes.stream().filter(it -> !it.build.canLinkTo(build)).toList();
  }

  /** Why the newest format that any node has may not be switched on yet. */
  public Optional<String> obstacle() {
    int newest = nodes.stream().mapToInt(it -> it.build.formats().newest()).max().orElse(format);
    List<String> behind =
        nodes.stream().filter(it -> !it.build.formats().contains(newest)).map(Node::name).toList();
    if (!behind.isEmpty()) {
      return Optional.of(
          "Upgrade these nodes first, since they lack format %d: %s."
              .formatted(newest, String.join(", ", behind)));
    }
    if (newest > format && !absent.isEmpty()) {
      return Optional.of(
          "These nodes are not running, and may lack format %d: %s. Start them on the new release."
              .formatted(newest, String.join(", ", absent)));
    }
    return Optional.empty();
  }
}
