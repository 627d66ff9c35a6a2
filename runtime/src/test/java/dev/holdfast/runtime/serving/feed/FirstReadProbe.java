package dev.holdfast.runtime.serving.feed;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;

/** What a node sends once it has a crowd of readers, which has the owner keep its changes. */
public final class FirstReadProbe {
  private FirstReadProbe() {}

  public static ObjectRequest of(ObjectAddress object, String feed, long build) {
    return new ReadProbe(build, Long.MAX_VALUE, null, 0).toRequest(new Topic(object, feed));
  }

  /** Returns what a node sends for its first watcher. */
  public static ObjectRequest ofARelay(ObjectAddress object, String feed) {
    return new Probe(new NodeId("outsider"), Probe.Extra.VIEW, 0, null)
        .toRequest(new Topic(object, feed));
  }
}
