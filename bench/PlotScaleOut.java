import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.NumberFormat;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.function.DoubleUnaryOperator;

/** Plots the measured clusters: {@code java bench/PlotScaleOut.java docs/scale-out.csv > docs/images/scale-out.svg}. */
final class PlotScaleOut {
    private static final int PANEL_WIDTH = 340;
    private static final int LEFT = 60;
    private static final int RIGHT = 325;
    private static final int TOP = 35;
    private static final int BOTTOM = 275;
    private static final double LINEAR_GOAL = 0.8;
    private static final List<String> COLORS =
            List.of("#0072b2", "#009e73", "#d55e00", "#cc79a7", "#e69f00", "#555555");

    /** One rate on one cluster. {@code limitPercent} is the highest p99 relative to its limit. */
    private record Step(
            String cluster, int coreCount, double readsPerSecond, double limitPercent, OptionalDouble cpuPercent) {
        static Step parse(String line) {
            String[] fields = line.split(",", -1);
            return new Step(
                    fields[0],
                    Integer.parseInt(fields[1]),
                    Double.parseDouble(fields[2]),
                    Double.parseDouble(fields[3]),
                    fields[4].isEmpty() ? OptionalDouble.empty() : OptionalDouble.of(Double.parseDouble(fields[4])));
        }

        boolean holdsLimits() {
            return limitPercent <= 100;
        }
    }

    private record Axis(String title, DoubleUnaryOperator scale, List<Integer> ticks) {
        double toPixel(double value, int firstPixel, int lastPixel) {
            double low = scale.applyAsDouble(ticks.getFirst());
            double fraction = (scale.applyAsDouble(value) - low) / (scale.applyAsDouble(ticks.getLast()) - low);
            return firstPixel + Math.min(fraction, 1) * (lastPixel - firstPixel);
        }
    }

    private record Panel(int index, Axis horizontal, Axis vertical) {
        double toX(double value) {
            return index * PANEL_WIDTH + horizontal.toPixel(value, LEFT, RIGHT);
        }

        double toY(double value) {
            return vertical.toPixel(value, BOTTOM, TOP);
        }

        void drawAxes() {
            NumberFormat format = NumberFormat.getCompactNumberInstance(Locale.US, NumberFormat.Style.SHORT);
            for (int tick : horizontal.ticks) {
                drawLine(tick, vertical.ticks.getFirst(), tick, vertical.ticks.getLast(), "grid");
                drawText(toX(tick), BOTTOM + 16, "middle", format.format(tick));
            }
            for (int tick : vertical.ticks) {
                drawLine(horizontal.ticks.getFirst(), tick, horizontal.ticks.getLast(), tick, "grid");
                drawText(index * PANEL_WIDTH + LEFT - 6, toY(tick) + 4, "end", format.format(tick));
            }
            drawText(index * PANEL_WIDTH + LEFT, TOP - 14, "start", vertical.title);
            drawText(index * PANEL_WIDTH + RIGHT, BOTTOM + 34, "end", horizontal.title);
        }

        void drawLine(double x1, double y1, double x2, double y2, String styleClass) {
            print("<path class='%s' d='M%.1f %.1f L%.1f %.1f'/>", styleClass, toX(x1), toY(y1), toX(x2), toY(y2));
        }
    }

    public static void main(String[] arguments) throws IOException {
        List<Step> steps = Files.readAllLines(Path.of(arguments[0])).stream()
                .skip(1)
                .map(Step::parse)
                .toList();
        Axis cores = new Axis("Server cores", Math::log, List.of(10, 30, 100, 300, 1000, 3000));
        Axis reads =
                new Axis("Reads/s", Math::log, List.of(30_000, 100_000, 300_000, 1_000_000, 3_000_000, 20_000_000));
        Axis limits = new Axis("Worst p99, % of its limit", Math::log, List.of(50, 100, 200, 400, 1000));
        Axis cpu = new Axis("Median CPU seen by the hosts, %", value -> value, List.of(0, 25, 50, 75, 100));
        List<Panel> panels = List.of(new Panel(0, cores, reads), new Panel(1, reads, limits), new Panel(2, reads, cpu));

        print(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 1030 370' font-family='sans-serif' font-size='12'>");
        print("<style>path{stroke:#333} .grid{stroke:#e4e4e4} .goal{stroke-dasharray:5 4}</style>");
        print("<rect width='1030' height='370' fill='white'/>");
        panels.forEach(Panel::drawAxes);
        drawLinearGoal(panels.getFirst(), steps);
        panels.get(1).drawLine(reads.ticks.getFirst(), 100, reads.ticks.getLast(), 100, "goal");
        drawSteps(panels, steps);
        drawText(
                LEFT,
                358,
                "start",
                "Filled: within the p99 limits. Left: linear growth and 80% of it. Middle: values above 1,000% are drawn at the top.");
        print("</svg>");
    }

    /** Extends the best rate that the first cluster served within the limits. */
    private static void drawLinearGoal(Panel panel, List<Step> steps) {
        double readsPerCore = steps.stream()
                .filter(step -> step.cluster.equals(steps.getFirst().cluster) && step.holdsLimits())
                .mapToDouble(step -> step.readsPerSecond / step.coreCount)
                .max()
                .orElseThrow();
        int first = panel.horizontal.ticks.getFirst();
        int last = panel.horizontal.ticks.getLast();
        panel.drawLine(first, first * readsPerCore, last, last * readsPerCore, "linear");
        panel.drawLine(first, first * readsPerCore * LINEAR_GOAL, last, last * readsPerCore * LINEAR_GOAL, "goal");
    }

    private static void drawSteps(List<Panel> panels, List<Step> steps) {
        List<String> clusters = steps.stream().map(Step::cluster).distinct().toList();
        for (Step step : steps) {
            String color = COLORS.get(clusters.indexOf(step.cluster));
            drawStep(panels.get(0), step.coreCount, step.readsPerSecond, color, step);
            drawStep(panels.get(1), step.readsPerSecond, step.limitPercent, color, step);
            step.cpuPercent.ifPresent(percent -> drawStep(panels.get(2), step.readsPerSecond, percent, color, step));
        }
        for (int i = 0; i < clusters.size(); i++) {
            drawPoint(LEFT + 4 + 140 * i, 332, COLORS.get(i), true);
            drawText(LEFT + 14 + 140 * i, 336, "start", clusters.get(i) + " servers");
        }
    }

    private static void drawStep(Panel panel, double x, double y, String color, Step step) {
        drawPoint(panel.toX(x), panel.toY(y), color, step.holdsLimits());
    }

    private static void drawPoint(double x, double y, String color, boolean isFilled) {
        print("<circle cx='%.1f' cy='%.1f' r='4' stroke='%s' fill='%s'/>", x, y, color, isFilled ? color : "none");
    }

    private static void drawText(double x, double y, String anchor, String text) {
        print("<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>", x, y, anchor, text);
    }

    private static void print(String format, Object... values) {
        IO.println(String.format(Locale.ROOT, format, values));
    }
}
