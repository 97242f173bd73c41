package throng.bench.phones;

import throng.city.Arrivals;
import throng.city.Fix;
import throng.city.Reports;
import throng.city.Simulation;
import throng.model.Epochs;

/** The reports of a slice of the phones, in the order in which they reach their feed. */
interface Traffic {
  /** Hears of a report from the slice's phone with that index. */
  @FunctionalInterface
  interface Receiver {
    void receive(int index, long dueMillis, Fix fix, double accuracy);
  }

  /** Passes on the next reports: those that are due at the feed before an instant. */
  void advanceTo(long untilMillis, Receiver receiver);

  /** Each phone reports once in every epoch from {@code first} on, without delay. */
  static Traffic clean(Simulation simulation, PhoneSlice slice, Epochs epochs, long first) {
    Fix fix = new Fix();
    int size = slice.size();
    return new Traffic() {
      private long epoch = first;
      private int index;

      @Override
      public void advanceTo(long untilMillis, Receiver receiver) {
        long due;
        while ((due = simulation.dueMillis(slice.phone(index), epochs, epoch)) < untilMillis) {
          simulation.report(slice.phone(index), epochs, epoch, fix);
          receiver.receive(index, due, fix, Double.NaN);
          if (++index == size) {
            index = 0;
            epoch++;
          }
        }
      }
    };
  }

  /** What arrives of some reports from an instant on. */
  static Traffic of(Reports phones, PhoneSlice slice, long fromMillis) {
    Fix fix = new Fix();
    Arrivals arrivals = new Arrivals(phones, slice.first(), slice.stride(), fromMillis);
    return (untilMillis, receiver) ->
        arrivals.advanceTo(
            untilMillis,
            (index, tick) -> {
              int phone = slice.phone(index);
              phones.report(phone, tick, fix);
              receiver.receive(index, phones.arrivalMillis(phone, tick), fix, fix.accuracy());
            });
  }
}
