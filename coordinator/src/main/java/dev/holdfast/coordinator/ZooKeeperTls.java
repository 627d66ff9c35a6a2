package dev.holdfast.coordinator;

import dev.holdfast.host.security.Security;
import java.util.function.BiConsumer;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.ClientX509Util;
import org.apache.zookeeper.common.QuorumX509Util;
import org.apache.zookeeper.common.X509Util;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;

/** Mutual TLS in ZooKeeper's terms. It reads a member's files for itself. */
public final class ZooKeeperTls {
  private ZooKeeperTls() {}

  /** A client also checks that the certificate names the host that it dialled. */
  static ZKClientConfig forClient(Security security) {
    var config = new ZKClientConfig();
    if (security instanceof Security.On on) {
      config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
      config.setProperty(
          ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
      try (var names = new ClientX509Util()) {
        describe(on, names, config::setProperty);
      }
    }
    return config;
  }

  /** ZooKeeper's server takes these only as properties of the whole process. */
  public static void configureServer(Security.On security) {
    try (var clients = new ClientX509Util();
        var quorum = new QuorumX509Util()) {
      for (X509Util names : new X509Util[] {clients, quorum}) {
        describe(security, names, System::setProperty);
        System.setProperty(names.getSslClientAuthProperty(), "need");
        // It would look each caller's address up in DNS. The signature says that it is a member.
        System.setProperty(names.getSslHostnameVerificationEnabledProperty(), "false");
      }
    }
    System.setProperty("zookeeper.authProvider.x509", X509AuthenticationProvider.class.getName());
    // Closing a TLS socket writes to it, and an election must not wait for a paused member to read.
    System.setProperty("zookeeper.leader.closeSocketAsync", "true");
    System.setProperty("zookeeper.learner.closeSocketAsync", "true");
  }

  private static void describe(
      Security.On security, X509Util names, BiConsumer<String, String> set) {
    set.accept(names.getSslKeystoreLocationProperty(), "" + security.credentials().identityFile());
    set.accept(
        names.getSslTruststoreLocationProperty(), "" + security.credentials().authorityFile());
    set.accept(names.getSslEnabledProtocolsProperty(), Security.On.PROTOCOL);
    // ZooKeeper's own list has none for that protocol.
    set.accept(names.getCipherSuitesProperty(), "TLS_AES_128_GCM_SHA256,TLS_AES_256_GCM_SHA384");
  }
}
