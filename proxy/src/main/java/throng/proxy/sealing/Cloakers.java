package throng.proxy.sealing;

import java.util.List;

/**
 * Who cloaks each task of an epoch. The proxies have the tasks in turn, and those of one that is
 * not prompt are spread over all that are. Every sealer deals alike, so a second finds the work
 * begun.
 */
record Cloakers(List<String> all, List<String> prompt) {
  static Cloakers only(String proxy) {
    return new Cloakers(List.of(proxy), List.of(proxy));
  }

  String of(int task) {
    String own = all.get(task % all.size());
    if (prompt.contains(own)) {
      return own;
    }
    List<String> others = all.stream().filter(proxy -> !prompt.contains(proxy)).toList();
    int spare = task / all.size() * others.size() + others.indexOf(own);
    return prompt.stream().sorted().toList().get(spare % prompt.size());
  }
}
