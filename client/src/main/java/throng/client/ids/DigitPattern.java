package throng.client.ids;

import dk.brics.automaton.RegExp;
import dk.brics.automaton.RunAutomaton;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One of libphonenumber's patterns as an automaton, which takes one step for each digit. Any thread
 * may use it.
 */
final class DigitPattern {
  /** The library has a few for each country. */
  private static final Map<String, DigitPattern> MADE = new ConcurrentHashMap<>();

  private static final int DIGITS = 10;

  /** The state that follows each state and digit, or -1. */
  private final int[] steps;

  private final RunAutomaton automaton;

  private DigitPattern(String pattern) {
    String plain = pattern.replace("(?:", "(").replace("\\d", "[0-9]").replace("$", "");
    // The library's own table of steps is by character, and would take 256 kB.
    automaton = new RunAutomaton(new RegExp(plain, RegExp.NONE).toAutomaton(), false);
    steps = new int[automaton.getSize() * DIGITS];
    Arrays.setAll(steps, i -> automaton.step(i / DIGITS, (char) ('0' + i % DIGITS)));
  }

  /** A {@code $} is left out, so a pattern that has one matches more. */
  static DigitPattern of(String pattern) {
    return MADE.computeIfAbsent(pattern, DigitPattern::new);
  }

  /** Whether it matches all of a text from some place on. */
  boolean matches(String digits, int from) {
    int state = automaton.getInitialState();
    for (int at = from; at < digits.length() && state >= 0; at++) {
      state = step(state, digits.charAt(at));
    }
    return state >= 0 && automaton.isAccept(state);
  }

  /** Whether it matches the start of that. */
  boolean begins(String digits, int from) {
    int state = automaton.getInitialState();
    for (int at = from; at < digits.length() && state >= 0 && !automaton.isAccept(state); at++) {
      state = step(state, digits.charAt(at));
    }
    return state >= 0 && automaton.isAccept(state);
  }

  private int step(int state, char c) {
    return c >= '0' && c <= '9' ? steps[state * DIGITS + c - '0'] : -1;
  }
}
