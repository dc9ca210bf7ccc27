package io.lockstep.sql.catalog;

import io.lockstep.runtime.VersionRange;

/**
 * The versions of what a cluster may send, store and compute. This release runs only under {@link #LATEST}, and its first
 * start upgrades a cluster of any earlier version. docs/formats.md says what needs a new version.
 *
 * <p>Version 0 is that of the releases up to 0.3.0.
 */
public final class FeatureVersion {
    public static final int LATEST = 3;

    public static final VersionRange SUPPORTED = new VersionRange(LATEST, LATEST);

    public static final String SETTING_NAME = "feature_version";

    private FeatureVersion() {}
}
