package dev.holdfast.host.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;

/** A private key and its chain of certificates, as one PEM file holds them. */
record Identity(PrivateKey key, List<X509Certificate> chain) {
  private static final String KEY = "PRIVATE KEY";
  private static final String CERTIFICATE = "CERTIFICATE";

  static Identity read(Path file) throws IOException {
    List<X509Certificate> chain = certificatesIn(file);
    List<byte[]> keys = blocks(file, KEY);
    if (keys.size() != 1) {
      throw new IOException(
          file + " must hold one unencrypted PKCS #8 key: see openssl pkcs8 -topk8 -nocrypt");
    }
    try {
      var factory = KeyFactory.getInstance(chain.getFirst().getPublicKey().getAlgorithm());
      var identity =
          new Identity(factory.generatePrivate(new PKCS8EncodedKeySpec(keys.getFirst())), chain);
      if (!identity.keyFitsCertificate()) {
        throw new IOException("the key in " + file + " is not that of its first certificate");
      }
      return identity;
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " must hold the EC or RSA key of its first certificate", e);
    }
  }

  static List<X509Certificate> certificatesIn(Path file) throws IOException {
    var found = new ArrayList<X509Certificate>();
    try {
      var factory = CertificateFactory.getInstance("X.509");
      for (byte[] block : blocks(file, CERTIFICATE)) {
        found.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " holds a damaged certificate: copy it again", e);
    }
    if (found.isEmpty()) {
      throw new IOException(file + " must hold a certificate, as PEM");
    }
    return found;
  }

  X509Certificate certificate() {
    return chain.getFirst();
  }

  Instant expiry() {
    return certificate().getNotAfter().toInstant();
  }

  KeyManagerFactory keyManagers() throws GeneralSecurityException, IOException {
    var store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setKeyEntry("own", key, new char[0], chain.toArray(X509Certificate[]::new));
    var factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    factory.init(store, new char[0]);
    return factory;
  }

  String toPem() throws GeneralSecurityException {
    return pem(KEY, key.getEncoded()) + certificateAsPem();
  }

  String certificateAsPem() throws GeneralSecurityException {
    return pem(CERTIFICATE, certificate().getEncoded());
  }

  /** A record would print the key. */
  @Override
  public String toString() {
    return certificate().getSubjectX500Principal().getName();
  }

  private boolean keyFitsCertificate() throws GeneralSecurityException {
    var signature =
        Signature.getInstance(
            key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate().getPublicKey());
    return signature.verify(signed);
  }

  private static String pem(String label, byte[] bytes) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  private static List<byte[]> blocks(Path file, String label) throws IOException {
    try {
      return Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END")
          .matcher(Files.readString(Credentials.existing(file), ISO_8859_1))
          .results()
          .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
          .toList();
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " is damaged: copy it again", e);
    }
  }
}
