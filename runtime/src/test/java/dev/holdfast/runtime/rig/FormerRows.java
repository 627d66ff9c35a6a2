package dev.holdfast.runtime.rig;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;

/** Makes rows of a {@link Thing} as formats 1 to 5 had them, each as a chunk of a backup. */
public final class FormerRows {
  private FormerRows() {}

  public static byte[] timer(String id, String name, long dueMillis, int failures) {
    Key key =
        new Key(new byte[] {1})
            .address(new ObjectAddress("thing", id))
            .tag('t')
            .name("alarm")
            .text(name);
    return new Changes()
        .put(key.bytes(), new Encoder().number(dueMillis).number(failures).toBytes())
        .toBytes();
  }
}
