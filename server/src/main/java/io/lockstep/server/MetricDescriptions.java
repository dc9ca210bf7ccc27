package io.lockstep.server;

import com.google.common.io.Resources;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** Gives each metric its help text from {@code metric-descriptions.properties}. */
final class MetricDescriptions implements MeterFilter {
    private final Properties descriptions = new Properties();

    MetricDescriptions() {
        try (InputStream input =
                Resources.getResource("metric-descriptions.properties").openStream()) {
            descriptions.load(input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Meter.Id map(Meter.Id id) {
        String description = descriptions.getProperty(id.getName());
        return description == null
                ? id
                : new Meter.Id(id.getName(), Tags.of(id.getTags()), id.getBaseUnit(), description, id.getType());
    }
}
