package throng.rivals.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import throng.bench.servers.SystemCommand;
import throng.net.ReservedPorts;

/** A PostgreSQL server of its own, on loopback, from the installation that pg_config names. */
final class PostgresServer implements AutoCloseable {
  private static final String USER = "postgres";

  /** PostgreSQL refuses to run as root. */
  private static final boolean AS_OTHER_USER = "root".equals(System.getProperty("user.name"));

  /** All data fits in shared buffers. JIT costs more than it saves on questions this short. */
  private static final String SETTINGS =
      """
      listen_addresses = '127.0.0.1'
      unix_socket_directories = ''
      shared_buffers = 12GB
      effective_cache_size = 32GB
      work_mem = 256MB
      maintenance_work_mem = 1GB
      max_wal_size = 4GB
      wal_level = minimal
      max_wal_senders = 0
      random_page_cost = 1.1
      jit = off
      """;

  private final String programs = SystemCommand.run("pg_config", "--bindir");
  private final String password = UUID.randomUUID().toString();
  private final int port;
  private final Path data;
  private final Thread stopOnExit = new Thread(this::stop);

  /** Starts it in {@code dir}, which it takes over if it must run as another user. */
  PostgresServer(Path dir) throws IOException, InterruptedException {
    data = dir.resolve("postgres");
    Path passwordFile = Files.writeString(dir.resolve("password"), password);
    if (AS_OTHER_USER) {
      SystemCommand.run("chown", "-R", USER, dir.toString());
    }
    run("initdb", "-U", USER, "-A", "scram-sha-256", "--pwfile=" + passwordFile);
    try (ReservedPorts free = ReservedPorts.reserve(1)) {
      port = free.first();
      Files.writeString(
          data.resolve("postgresql.conf"), SETTINGS + "port = " + port, StandardOpenOption.APPEND);
      run("pg_ctl", "-l", data.resolve("log").toString(), "start");
    }
    Runtime.getRuntime().addShutdownHook(stopOnExit);
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/postgres?sslmode=disable", USER, password);
  }

  ProcessHandle process() throws IOException {
    String pid = Files.readAllLines(data.resolve("postmaster.pid")).get(0);
    return ProcessHandle.of(Long.parseLong(pid)).orElseThrow();
  }

  /** Also ends every connection. */
  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(stopOnExit);
    stop();
  }

  private void stop() {
    try {
      run("pg_ctl", "-m", "immediate", "stop");
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("PostgreSQL may still be running in " + data, e);
    }
  }

  private void run(String program, String... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    if (AS_OTHER_USER) {
      command.addAll(List.of("setpriv", "--reuid", USER, "--regid", USER, "--clear-groups"));
    }
    command.addAll(List.of(programs + "/" + program, "-D", data.toString()));
    command.addAll(List.of(arguments));
    SystemCommand.run(command.toArray(String[]::new));
  }
}
