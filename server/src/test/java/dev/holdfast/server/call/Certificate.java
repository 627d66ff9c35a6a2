package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;

/** A fresh self-signed certificate, and a trust store that holds nothing else. */
record Certificate(KeyManagerFactory keys, TrustManagerFactory trust) {
  static Certificate forHost(String host, Path folder) throws Exception {
    Path file = folder.resolve(host + ".p12");
    String options =
        "-genkeypair -keyalg EC -storepass secret -dname CN=%s -ext san=dns:%<s".formatted(host);
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of(options.split(" ")));
    command.addAll(List.of("-keystore", file.toString()));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();

    char[] password = "secret".toCharArray();
    var store = KeyStore.getInstance(file.toFile(), password);
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(store, password);
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    return new Certificate(keys, trust);
  }
}
