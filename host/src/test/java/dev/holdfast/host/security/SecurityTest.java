package dev.holdfast.host.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityTest {
  @TempDir Path folder;
  private Path own;

  @BeforeEach
  void issue() throws IOException {
    own = issue("ours", "alpha", "10.0.0.1");
  }

  @Test
  void aMachineGetsItsNamesButNotTheAuthoritysKey() throws IOException {
    Security.On security = Security.load(own);

    assertThat(List.of("alpha", "ALPHA", "10.0.0.1", "127.0.0.1", "::1")).allMatch(security::names);
    assertThat(security.names("beta")).isFalse();
    assertThat(own.resolve(Authority.KEY_FILE)).doesNotExist();
    assertThat(Files.getPosixFilePermissions(own.resolve(Credentials.IDENTITY)))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void aMachineAddedLaterSharesTheAuthorityAndTheToken() throws IOException {
    Path later = issue("ours", "beta");
    borrow(later, Credentials.IDENTITY);

    assertThat(Security.load(own).credentials().token())
        .isEqualTo(Security.load(later).credentials().token());
  }

  @Test
  void aCertificateOfAnotherAuthorityIsExplained() throws IOException {
    borrow(issue("theirs", "alpha"), Credentials.IDENTITY);

    assertRefused("does not vouch for");
  }

  @Test
  void anExpiredCertificateIsExplained() throws IOException {
    Authority.in(folder.resolve("ours")).issue(List.of("alpha"), Duration.ofHours(-1));

    assertRefused("renew it with holdfast certs");
  }

  @Test
  void aKeyThatIsNotTheCertificatesIsExplained() throws Exception {
    Path file = own.resolve(Credentials.IDENTITY);
    Identity other = Identity.read(issue("ours", "beta").resolve(Credentials.IDENTITY));
    Files.writeString(file, new Identity(other.key(), Identity.read(file).chain()).toPem());

    assertRefused("is not that of its first certificate");
  }

  @Test
  void aShortOrMissingTokenIsExplained() throws IOException {
    Files.writeString(own.resolve(Credentials.TOKEN), "password");
    assertRefused("32 or more");

    Files.delete(own.resolve(Credentials.TOKEN));
    assertRefused("cannot read");
  }

  private Path issue(String authority, String... hosts) throws IOException {
    return Authority.in(folder.resolve(authority)).issue(List.of(hosts), Duration.ofDays(1));
  }

  private void borrow(Path from, String file) throws IOException {
    Files.copy(from.resolve(file), own.resolve(file), StandardCopyOption.REPLACE_EXISTING);
  }

  private void assertRefused(String explanation) {
    assertThatThrownBy(() -> Security.load(own)).hasMessageContaining(explanation);
  }
}
