package throng.gateway.flows;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import throng.gateway.question.Window;
import throng.gateway.scale.Factor;
import throng.gateway.scale.Scales;
import throng.gateway.scale.Zoning;
import throng.model.Epochs;

/** The people that a leg stands for: by the scale at its origin, or else at its destination. */
final class FlowFactors {
  private record Ground(End end, Zoning scale) {}

  private final Scales scales;
  private final FlowWindow window;
  private final Epochs epochs;
  private final List<Layout> newestFirst;
  private final Map<Ground, Optional<Factor>> known = new HashMap<>();

  FlowFactors(Scales scales, FlowWindow window, Epochs epochs) {
    this.scales = scales;
    this.window = window;
    this.epochs = epochs;
    newestFirst = Lists.reverse(window.layouts());
  }

  /** In the window's periods {@code [from, until)}. */
  Factor of(FlowPlan.Pair pair, int from, int until) {
    Window time =
        new Window(
            window.slot(from) * epochs.perSlot(),
            window.slot(until) * epochs.perSlot(),
            window.newest());
    return Factor.mean(
        Lists.transform(
            scales.in(time),
            each -> new Factor.Weighted(of(pair, each.zoning()), (double) each.window().length())));
  }

  private Factor of(FlowPlan.Pair pair, Zoning scale) {
    return of(pair.origin(), scale)
        .or(() -> of(pair.destination(), scale))
        .orElseGet(() -> scale.byGround(() -> newestFirst.get(0).zones().outline(1).orElseThrow()));
  }

  private Optional<Factor> of(End end, Zoning scale) {
    return known.computeIfAbsent(
        new Ground(end, scale),
        absent ->
            newestFirst.stream()
                .flatMap(
                    layout ->
                        layout.numbers(end).stream().flatMap(at -> layout.outline(at).stream()))
                .findFirst()
                .map(shape -> scale.byGround(() -> shape)));
  }
}
