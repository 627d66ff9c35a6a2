package dev.holdfast.host.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The folder that {@code --tls} names. Each file is checked as it is read. */
public record Credentials(Path folder) {
  static final String AUTHORITY = "ca.pem";
  static final String IDENTITY = "identity.pem";
  static final String TOKEN = "admin.token";

  /** Optional: what the clients' port shows, for browsers that do not know the authority. */
  private static final String PUBLIC_IDENTITY = "public.pem";

  private static final Logger log = LoggerFactory.getLogger(Credentials.class);
  private static final int TOKEN_LENGTH_MIN = 32;

  public Path authorityFile() {
    return folder.resolve(AUTHORITY);
  }

  public Path identityFile() {
    return folder.resolve(IDENTITY);
  }

  /** The admin token that commands send. */
  public String token() throws IOException {
    secret(folder.resolve(TOKEN));
    return tokens().getFirst();
  }

  /**
   * The admin tokens that a node accepts: one on each line, and more than one only during a
   * rotation.
   */
  public List<String> tokens() throws IOException {
    Path file = existing(folder.resolve(TOKEN));
    List<String> tokens =
        TextFile.read(file).lines().map(String::strip).filter(it -> !it.isEmpty()).toList();
    if (tokens.isEmpty()
        || !tokens.stream()
            .allMatch(it -> it.length() >= TOKEN_LENGTH_MIN && it.matches("[\\w.~+/=-]+"))) {
      throw new IOException(
          "%s must hold %d or more random letters and digits".formatted(file, TOKEN_LENGTH_MIN));
    }
    return tokens;
  }

  /** For a client that trusts the cluster's authority, and has no certificate of its own. */
  public SSLContext clientContext() throws IOException {
    try {
      var context = SSLContext.getInstance("TLS");
      context.init(null, trust().getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use " + authorityFile() + ": " + e.getMessage(), e);
    }
  }

  TrustManagerFactory trust() throws IOException, GeneralSecurityException {
    var store = KeyStore.getInstance("JKS");
    store.load(null, null);
    for (X509Certificate authority : Identity.certificatesIn(authorityFile())) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    var factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return factory;
  }

  /** Refuses here what every peer would refuse later, and with less to say. */
  Identity identity() throws IOException, GeneralSecurityException {
    Identity own = current(identityFile());
    try {
      ((X509TrustManager) trust().getTrustManagers()[0])
          .checkClientTrusted(own.chain().toArray(X509Certificate[]::new), "UNKNOWN");
    } catch (CertificateException e) {
      throw new IOException(
          "%s does not vouch for %s as a member: take both from one run of holdfast certs"
              .formatted(authorityFile(), identityFile()),
          e);
    }
    return own;
  }

  Identity publicIdentityOr(Identity own) throws IOException {
    Path file = folder.resolve(PUBLIC_IDENTITY);
    return Files.exists(file) ? current(file) : own;
  }

  static Path existing(Path file) throws IOException {
    if (!Files.isReadable(file)) {
      throw new IOException(
          "cannot read %s: --tls takes one of the folders that holdfast certs makes"
              .formatted(file));
    }
    return file;
  }

  private static Identity current(Path file) throws IOException {
    Identity found = Identity.read(secret(file));
    Instant from = found.certificate().getNotBefore().toInstant();
    Instant now = Instant.now();
    if (now.isBefore(from) || now.isAfter(found.expiry())) {
      throw new IOException(
          "%s is valid from %s to %s: renew it with holdfast certs, or set this machine's clock"
              .formatted(file, from, found.expiry()));
    }
    return found;
  }

  private static Path secret(Path file) throws IOException {
    if (Files.getPosixFilePermissions(existing(file)).contains(PosixFilePermission.OTHERS_READ)) {
      log.warn("Every user of this machine can read {}: run chmod 600 on it", file);
    }
    return file;
  }
}
