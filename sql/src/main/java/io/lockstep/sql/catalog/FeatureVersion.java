package io.lockstep.sql.catalog;

import io.lockstep.runtime.VersionRange;

/**
 * The versions of what a cluster may send, store and compute. A node uses nothing that is newer than
 * {@link Catalog#featureVersion}, which an operator raises once every node supports it. So two releases can run in one
 * cluster, and until then an upgrade can be taken back. docs/formats.md says what needs a new version.
 *
 * <p>Version 0 is that of the releases up to 0.3.0.
 */
public final class FeatureVersion {
    /** The first start raises a cluster with a lower version to this one, before any node runs its roles. */
    public static final int OLDEST = 1;

    /** Write plans may call {@code lockstep.require_unchanged}. */
    public static final int CONCURRENT_UPDATE_ERROR = 2;

    /** The LIMIT or OFFSET of a new view inherits the order of a subquery that has a limit of its own. */
    public static final int INHERITED_LIMIT_ORDER = 2;

    /**
     * Corrects regular expressions, numeric roots, powers and logarithms, {@code to_char}, {@code greatest} and {@code
     * least} of {@code char(n)}, truncating casts to {@code char(n)}, and casts to {@code name}.
     */
    public static final int CORRECTED_FUNCTIONS = 2;

    /** A user's verifier may have a second pair of keys, for the password as pgjdbc normalizes it. */
    public static final int PGJDBC_PASSWORD_KEYS = 2;

    /** The controller's leader contacts the nodes that are silent. */
    public static final int LEADER_ANNOUNCEMENTS = 2;

    /** The controller sends its sequence counters to the shard nodes. */
    public static final int SEQUENCE_CHECKPOINTS = 2;

    /** Every node stores rows only after their catalog, and answers requests for the catalog alone. */
    public static final int CATALOG_BEFORE_ROWS = 2;

    /** The jsonb functions apply the limits on depth and keys to their results instead of their arguments. */
    public static final int LIMITED_JSONB_RESULTS = 2;

    /** A view evaluates an expression that can fail only in a branch that is taken, and on rows of its input. */
    public static final int GUARDED_VIEW_EXPRESSIONS = 2;

    /** Corrects USING columns, sorts with COLLATE, set operations without columns, and checks of widened integers. */
    public static final int CORRECTED_BINDING = 2;

    /** A restore proves that it has bound its definitions for the cluster's version. Older commands only claim it. */
    public static final int VERSIONED_RESTORE = 2;

    /** A node answers statements only under a lease, which a schema change waits for. */
    public static final int SERVING_LEASES = 2;

    /** A child may have trailing spaces that its {@code char(n)} parent lacks. Older leaders would not see such a child. */
    public static final int PADDED_CHILDREN = 2;

    /** A client without a link to a shard's leader sends its requests through another replica. */
    public static final int RELAYED_REQUESTS = 2;

    /** A node tells the other replicas of a group which request is blocking its event loop. */
    public static final int LONG_TASK_REPORTS = 2;

    /** A backup holds {@code char(n)} values as they are stored. Older commands cannot read its format. */
    public static final int UNPADDED_BACKUPS = 2;

    public static final int LATEST = 2;

    public static final VersionRange SUPPORTED = new VersionRange(OLDEST, LATEST);

    public static final String SETTING_NAME = "feature_version";

    /** The controller records which requests of each client it has evicted, and refuses their retries. */
    public static final int EVICTED_REQUESTS = 2;

    /** DDL and the rows of one shard key value commit in one entry of the shard's log. */
    public static final int SINGLE_COMMIT_POINT = 2;

    private FeatureVersion() {}

    public static boolean introducesLeases(int oldVersion, int newVersion) {
        return oldVersion < SERVING_LEASES && newVersion >= SERVING_LEASES;
    }
}
