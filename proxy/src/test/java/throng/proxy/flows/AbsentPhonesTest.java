package throng.proxy.flows;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Random;
import org.junit.jupiter.api.Test;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.MemoryAccount;

class AbsentPhonesTest {
  private final BufferPool pool = new BufferPool(Runnable::run);
  private AbsentPhones absent = new AbsentPhones(pool);

  @Test
  void itGivesWhatMapsWouldThroughCopiesAndForgetting() {
    Random random = new Random(1);
    Long2LongOpenHashMap stays = new Long2LongOpenHashMap();
    Long2LongOpenHashMap pauses = new Long2LongOpenHashMap();
    for (int step = 1; step <= 400_000; step++) {
      long phone = random.nextInt(20_000);
      if (random.nextInt(10) < (step / 50_000 % 2 == 0 ? 8 : 1)) {
        long stay = random.nextBoolean() ? Fix.NONE : random.nextLong();
        long pause = random.nextLong();
        absent.put(phone, stay, pause);
        stays.put(phone, stay == Fix.NONE ? stays.get(phone) : stay);
        pauses.put(phone, Fix.isMarked(pause) ? pause : pauses.get(phone));
      } else {
        assertThat(absent.takeStay(phone)).isEqualTo(stays.remove(phone));
        assertThat(absent.takePause(phone)).isEqualTo(pauses.remove(phone));
      }
      if (step % 7001 == 0) {
        absent.forget(fix -> fix % 5 == 0);
        stays.values().removeIf(fix -> fix % 5 == 0);
        pauses.values().removeIf(fix -> fix % 5 == 0);
        assertThat(absent.bytes()).isEqualTo(32L * (stays.size() + pauses.size()));
      } else if (step % 9001 == 0) {
        LongArrayList copy = new LongArrayList();
        absent.write(copy);
        absent.free();
        absent = new AbsentPhones(pool);
        absent.read(copy.iterator());
      } else if (step % 1000 == 0) {
        absent.trim();
      }
    }
    absent.free();
    assertThat(pool.usedBytes()).isZero();
  }

  /** On the heap, the phones that a lost site and changing ids shed ended a proxy. */
  @Test
  void aPhoneTakesLessOfTheAccountThanItsEntryDid() {
    for (int phones = 1; phones <= 100_000; phones++) {
      absent.put(phones, 1, -1);
      if (phones % 10_000 == 0) {
        assertThat(pool.usedBytes() / phones)
            .isBetween(24L, (long) MemoryAccount.TABLE_BYTES_A_PHONE);
      }
    }
  }
}
