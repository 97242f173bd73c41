package throng.net;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a {@link NetFixture} of its own. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public abstract class AbstractNetTest {
  public NetFixture fixture;

  @BeforeEach
  void makeFixture(@TempDir Path root) throws IOException {
    fixture = new NetFixture(root);
  }

  @AfterEach
  void closeFixture() throws Exception {
    fixture.close();
  }
}
