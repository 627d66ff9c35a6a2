package dev.holdfast.host.security;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** One cluster's certificate authority, in a folder, which issues a folder for each member. */
public final class Authority {
  public static final String KEY_FILE = "authority.key";

  private static final Duration LIFE = Duration.ofDays(20 * 365);
  private static final Duration CLOCK_SLACK = Duration.ofDays(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** So that an operator on a member's own machine needs no name for it. */
  private static final List<String> LOOPBACK = List.of("localhost", "127.0.0.1", "::1");

  private final Path folder;
  private final Identity self;

  private Authority(Path folder, Identity self) {
    this.folder = folder;
    this.self = self;
  }

  /** Opens the authority in a folder. If there is none, it makes one, and the admin token. */
  public static Authority in(Path folder) throws IOException {
    Path keyFile = folder.resolve(KEY_FILE);
    if (!Files.exists(keyFile)) {
      if (Files.exists(folder.resolve(Credentials.AUTHORITY))) {
        throw new IOException(
            "%s is missing: put it back, or choose a new folder for a new cluster"
                .formatted(keyFile));
      }
      try {
        Identity made = selfSigned();
        write(folder, Credentials.TOKEN, randomHex(32) + "\n");
        write(folder, KEY_FILE, made.toPem());
        write(folder, Credentials.AUTHORITY, made.certificateAsPem());
      } catch (GeneralSecurityException | OperatorCreationException e) {
        throw new IllegalStateException("every JDK can sign with P-256", e);
      }
    }
    return new Authority(folder, Identity.read(keyFile));
  }

  /**
   * Makes or renews the credentials of a machine, and returns their folder.
   *
   * @param hosts its names and addresses, of which the first names the folder
   */
  public Path issue(List<String> hosts, Duration life) throws IOException {
    for (String host : hosts) {
      if (!IPAddress.isValid(host) && !host.matches("[A-Za-z0-9][A-Za-z0-9.-]{0,252}")) {
        throw new IllegalArgumentException("'" + host + "' is not a host's name or address");
      }
    }
    Path target = folder.resolve(hosts.getFirst());
    try {
      write(target, Credentials.IDENTITY, member(hosts, life).toPem());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot sign with " + folder.resolve(KEY_FILE) + ": " + e, e);
    }
    for (String shared : List.of(Credentials.AUTHORITY, Credentials.TOKEN)) {
      write(target, shared, Files.readString(folder.resolve(shared)));
    }
    return target;
  }

  private static Identity selfSigned()
      throws GeneralSecurityException, OperatorCreationException, IOException {
    KeyPair keys = newKeys();
    var name = new X500Principal("CN=Holdfast cluster " + randomHex(4));
    var draft =
        draft(name, name, keys, LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return sign(draft, keys, keys.getPrivate());
  }

  private Identity member(List<String> hosts, Duration life)
      throws GeneralSecurityException, OperatorCreationException, IOException {
    KeyPair keys = newKeys();
    GeneralName[] names =
        Stream.concat(hosts.stream(), LOOPBACK.stream())
            .distinct()
            .map(it ->
                new GeneralName(
                    IPAddress.isValid(it) ? GeneralName.iPAddress : GeneralName.dNSName, it))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    var subject = new X500Principal("CN=" + hosts.getFirst());
    var draft =
        draft(self.certificate().getSubjectX500Principal(), subject, keys, life)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(self.certificate()));
    return sign(draft, keys, self.key());
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, KeyPair keys, Duration life)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    Date from = Date.from(now.minus(CLOCK_SLACK));
    Date to = Date.from(now.plus(life));
    var serial = new BigInteger(127, RANDOM);
    return new JcaX509v3CertificateBuilder(issuer, serial, from, to, subject, keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static Identity sign(X509v3CertificateBuilder draft, KeyPair keys, PrivateKey signer)
      throws GeneralSecurityException, OperatorCreationException {
    var signed = draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer));
    return new Identity(
        keys.getPrivate(), List.of(new JcaX509CertificateConverter().getCertificate(signed)));
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static String randomHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** No other user can read the file, even for a moment. */
  private static void write(Path folder, String name, String text) throws IOException {
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    Path draft = Files.createTempFile(Files.createDirectories(folder), name, null, ownerOnly);
    Files.move(
        Files.writeString(draft, text), folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }
}
