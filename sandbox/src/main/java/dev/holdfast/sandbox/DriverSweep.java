package dev.holdfast.sandbox;

import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;

/**
 * Deregisters the JDBC drivers of its own class loader. {@link DriverManager} lets no other do
 * that, so an {@link ApplicationLoader} defines a copy of this class.
 */
public final class DriverSweep implements Runnable {
  @Override
  public void run() {
    // A look at another load's driver has this load register its own of that name.
    var _ = DriverManager.getDrivers();
    for (Driver driver : DriverManager.drivers().toList()) {
      if (driver.getClass().getClassLoader() == getClass().getClassLoader()) {
        try {
          DriverManager.deregisterDriver(driver);
        } catch (SQLException e) {
          throw new IllegalStateException(e);
        }
      }
    }
  }
}
