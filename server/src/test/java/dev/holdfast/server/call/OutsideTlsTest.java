package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Destination;
import dev.holdfast.server.process.SocketBudget;
import java.net.URI;
import java.security.KeyStore;
import java.util.List;
import javax.net.ssl.ManagerFactoryParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.TrustManagerFactorySpi;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutsideTlsTest {
  private boolean trustWasRead;

  @ParameterizedTest
  @CsvSource({"https, true", "http, false"})
  void tlsIsSetUpBeforeTheFirstCallIfAnyWillNeedIt(String scheme, boolean needed) {
    var tls = new OutsideTls(new TrustManagerFactory(new Trust(), null, "none") {});
    var sockets = new SocketBudget(1);
    try (var calls = new HttpCalls(Runnable::run, 1, sockets, 1, Caller.LOOPBACK, tls)) {
      calls.preparedFor(List.of(Destination.at("service", URI.create(scheme + "://service"))));
    }

    assertThat(trustWasRead).isEqualTo(needed);
  }

  private final class Trust extends TrustManagerFactorySpi {
    @Override
    protected void engineInit(KeyStore store) {}

    @Override
    protected void engineInit(ManagerFactoryParameters parameters) {}

    @Override
    protected TrustManager[] engineGetTrustManagers() {
      trustWasRead = true;
      return new TrustManager[0];
    }
  }
}
