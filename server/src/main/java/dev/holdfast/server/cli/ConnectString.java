package dev.holdfast.server.cli;

import java.net.InetSocketAddress;
import java.util.NoSuchElementException;
import org.apache.zookeeper.client.ConnectStringParser;
import picocli.CommandLine.TypeConversionException;

/**
 * Where the coordinator is. It is checked here because Curator takes any text, and would then fail
 * to connect for ever.
 */
record ConnectString(String text, InetSocketAddress firstMember) {
  static ConnectString parse(String text) {
    try {
      return new ConnectString(text, new ConnectStringParser(text).getServerAddresses().getFirst());
    } catch (IllegalArgumentException | NoSuchElementException _) {
      throw new TypeConversionException(
          "'" + text + "' is not a ZooKeeper connect string, such as zk1:2181,zk2:2181,zk3:2181");
    }
  }
}
