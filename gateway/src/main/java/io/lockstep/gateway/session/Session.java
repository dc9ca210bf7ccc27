package io.lockstep.gateway.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Streams;
import io.lockstep.gateway.activity.SessionActivity;
import io.lockstep.gateway.async.Cancellation;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.lane.CutWaiters;
import io.lockstep.gateway.lane.Lane;
import io.lockstep.gateway.lock.AdvisoryLocks;
import io.lockstep.gateway.schema.SchemaContext;
import io.lockstep.gateway.schema.SchemaTransaction;
import io.lockstep.gateway.settings.Setting;
import io.lockstep.gateway.settings.Settings;
import io.lockstep.gateway.transaction.CommitPacer;
import io.lockstep.gateway.transaction.TransactionCoordinator;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.pgwire.PgConnection;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.view.LagPolicy;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.Grant;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.RelationKind;
import io.lockstep.sql.catalog.User;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of one client session, apart from its prepared statements and portals. It lives on one event loop. */
public final class Session implements SchemaContext {
    public static final String DATABASE_NAME = "lockstep";

    /** The user id of a session that a cluster without users has accepted. */
    private static final int NO_USER = -1;

    /** Replaces a shorter {@code lockstep.wait_timeout} between the parts of a commit, where only an outage may end a wait. */
    static final long UNINTERRUPTIBLE_WAIT_TIMEOUT_NANOS = SECONDS.toNanos(15);

    private final Lane lane;
    private final PgConnection connection;
    private final int sessionId;
    private final int processId;
    private final SessionActivity activity;
    private final String user;
    private final int userId;
    private final Cancellation cancellation = new Cancellation();
    private final SessionToken token;
    private final SessionFreshness freshness;
    private final RecentIndexes recentIndexes;
    private final SessionParameters parameters;
    private final Transaction transaction;
    private final SchemaTransaction schema;
    private final TransactionCoordinator coordinator;
    private @Nullable AdvisoryLocks advisoryLocks;
    private final SequenceValues sequenceValues = new SequenceValues();
    /** The committed definition of the session's user, or null if it has been dropped. */
    private @Nullable User currentUser;

    private boolean isWriter;
    private long privilegeCatalogVersion = -1;
    private long progress;

    public Session(Lane lane, PgConnection connection, int sessionId, int processId, String user) {
        this.lane = lane;
        this.connection = connection;
        this.sessionId = sessionId;
        this.processId = processId;
        this.activity = new SessionActivity(lane.loop(), lane.coarseClock());
        this.user = user;
        this.userId = findUserId(lane.cluster().metadata().catalog(), user);
        this.token = new SessionToken(this, lane);
        this.freshness = new SessionFreshness(this, lane);
        this.recentIndexes = new RecentIndexes(lane.coarseClock());
        this.parameters = new SessionParameters(this);
        this.transaction = new Transaction(this);
        this.schema = new SchemaTransaction(this);
        this.coordinator = new TransactionCoordinator(
                transaction,
                schema,
                lane.loop(),
                lane.shards(),
                new CommitPacer(transaction, lane.transactionPacer(), lane.bulkWritePacer()),
                lane.resources().metrics().writes());
    }

    @Override
    public Lane lane() {
        return lane;
    }

    @Override
    public PgConnection connection() {
        return connection;
    }

    /** Returns the destination of the next backend message. */
    public ByteWriter output() {
        return connection.output().writer();
    }

    @Override
    public int sessionId() {
        return sessionId;
    }

    @Override
    public SessionActivity activity() {
        return activity;
    }

    public int processId() {
        return processId;
    }

    @Override
    public String user() {
        return user;
    }

    @Override
    public Cancellation cancellation() {
        return cancellation;
    }

    @Override
    public SessionToken token() {
        return token;
    }

    public SessionFreshness freshness() {
        return freshness;
    }

    /** Returns {@code policy}, unless a wait would delay the connection's other requests. */
    public LagPolicy chooseLagPolicy(LagPolicy policy) {
        return connection().overlapsRequests() ? LagPolicy.REFUSE : policy;
    }

    public RecentIndexes recentIndexes() {
        return recentIndexes;
    }

    public SessionParameters parameters() {
        return parameters;
    }

    @Override
    public Settings settings() {
        return parameters.current();
    }

    public List<String> getSearchPath() {
        return settings().expandSearchPath(user);
    }

    @Override
    public Transaction transaction() {
        return transaction;
    }

    @Override
    public TransactionCoordinator coordinator() {
        return coordinator;
    }

    @Override
    public SchemaTransaction schema() {
        return schema;
    }

    public AdvisoryLocks getAdvisoryLocks() {
        if (advisoryLocks == null) {
            advisoryLocks = new AdvisoryLocks(this);
        }
        return advisoryLocks;
    }

    public void beginStatement() {
        if (advisoryLocks != null) {
            advisoryLocks.beginStatement();
        }
    }

    /** Must precede each further attempt of the running statement, which repeats its function calls. */
    public void restartStatement() {
        if (advisoryLocks != null) {
            advisoryLocks.restartStatement();
        }
    }

    @Override
    public Stream<LockId> streamHeldLocks() {
        return Streams.concat(
                schema.tableLocks().streamHeldLocks(),
                coordinator.rows().streamHeldLocks(),
                advisoryLocks == null ? Stream.empty() : advisoryLocks.streamHeldLocks());
    }

    @Override
    public long estimateTransactionRows() {
        return coordinator.rows().estimateRowCount();
    }

    LoopFuture<Void> releaseTransactionLocks() {
        return advisoryLocks == null ? LoopFuture.DONE : advisoryLocks.releaseTransactionLocks();
    }

    public SequenceValues sequenceValues() {
        return sequenceValues;
    }

    /** Records that the running statement has sent or written rows, so that it can no longer start over. */
    public void recordProgress() {
        progress++;
    }

    /** Records that the writes since {@code earlierProgress} have been rolled back. */
    public void restoreProgress(long earlierProgress) {
        progress = earlierProgress;
    }

    public long progress() {
        return progress;
    }

    /** Returns false for every privilege, even {@code NONE}, once the user has been dropped. */
    public boolean hasPrivilege(Privilege required) {
        User entry = findCurrentUser();
        return userId == NO_USER || (entry != null && entry.privilege().includes(required));
    }

    /** Returns whether the user may write to any relation. */
    public boolean isWriter() {
        return hasPrivilege(Privilege.WRITE) || isWriter;
    }

    public boolean isAllowed(Grant grant) {
        User entry = findCurrentUser();
        return userId == NO_USER || (entry != null && entry.isAllowed(grant));
    }

    /** Returns the first of {@code grants} that the user lacks, or null. */
    public @Nullable Grant findMissingGrant(List<Grant> grants) {
        for (int i = 0; i < grants.size(); i++) {
            if (!isAllowed(grants.get(i))) {
                return grants.get(i);
            }
        }
        return null;
    }

    /** Reads the committed catalog, so that revoking a privilege affects open sessions. */
    private @Nullable User findCurrentUser() {
        Catalog catalog = lane.cluster().metadata().catalog();
        if (catalog.version() != privilegeCatalogVersion) {
            User entry = catalog.findUser(user);
            currentUser = entry != null && entry.id() == userId ? entry : null;
            isWriter = currentUser != null && currentUser.isWriter();
            privilegeCatalogVersion = catalog.version();
        }
        return currentUser;
    }

    @Override
    public ChangePreconditions.@Nullable Author findAuthor(Privilege required) {
        return userId == NO_USER ? null : new ChangePreconditions.Author(userId, user, required);
    }

    /** Throws unless the user may run {@code operation} in the current transaction. */
    public void checkAccess(Privilege required, String operation) {
        checkAccess(required, List.of(), operation);
    }

    /** Like {@link #checkAccess(Privilege, String)}. Together, {@code grants} replace the privilege to read or write. */
    public void checkAccess(Privilege required, List<Grant> grants, String operation) {
        if (!hasPrivilege(Privilege.WRITE) || required == Privilege.ADMIN) {
            checkPrivilege(required == Privilege.ADMIN ? required : Privilege.NONE, operation);
            Grant missing = findMissingGrant(grants);
            if (missing != null) {
                throw createMissingGrantError(missing);
            }
        }
        if (required != Privilege.READ && transaction.isolation().isReadOnly()) {
            throw new SqlException(
                    SqlState.READ_ONLY_SQL_TRANSACTION, "cannot execute " + operation + " in a read-only transaction");
        }
    }

    public void checkPrivilege(Privilege required, String operation) {
        if (!hasPrivilege(required)) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied: %s needs the %s privilege, which user \"%s\" lacks"
                            .formatted(operation, required.name().toLowerCase(Locale.ROOT), user));
        }
    }

    private SqlException createMissingGrantError(Grant grant) {
        CatalogObject relation = transaction.getCatalog().findRelation(grant.relationId());
        return new SqlException(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "permission denied for "
                                + (relation == null
                                        ? "relation " + grant.relationId()
                                        : RelationKind.of(relation) + " " + relation.name()))
                .withHint("User \"%s\" needs %s on it, or the %s privilege."
                        .formatted(user, grant.operation(), grant.operation().getIncludingPrivilege()));
    }

    @Override
    public void sendWarning(String sqlState, String message) {
        if (!settings().get(Setting.CLIENT_MIN_MESSAGES).equals("error")) {
            BackendMessages.writeNotice(output(), "WARNING", new SqlError(sqlState, message));
        }
    }

    public void sendNotice(String message) {
        String level = settings().get(Setting.CLIENT_MIN_MESSAGES);
        if (!level.equals("error") && !level.equals("warning")) {
            BackendMessages.writeNotice(output(), "NOTICE", new SqlError(SqlState.SUCCESSFUL_COMPLETION, message));
        }
    }

    @Override
    public <T> LoopFuture<T> compute(Supplier<T> work) {
        return SessionWork.compute(this, work);
    }

    /** Lets the other connections of the event loop run. */
    public LoopFuture<Void> yieldLoop() {
        return call((onDone, _) -> lane.loop().execute(() -> onDone.accept(null)));
    }

    /** Applies backpressure to a statement that streams a large result. */
    public LoopFuture<Void> drainOutputIfFull() {
        return connection.output().isFull()
                ? call((onDone, _) -> connection.drain(() -> onDone.accept(null)))
                : LoopFuture.DONE;
    }

    /** Adapts a request with result and error callbacks. A cancellation abandons it. */
    public <T> LoopFuture<T> call(BiConsumer<Consumer<T>, Consumer<SqlError>> request) {
        return cancellation.start(result -> {
            request.accept(result::complete, Futures.failing(result));
            return Cancellable.NONE;
        });
    }

    @Override
    public LoopFuture<Void> changeSchema(Supplier<ControllerClient.Build> request) {
        return token.awaitCoverage()
                .thenCompose(_ -> {
                    ControllerClient.Build build = request.get();
                    return cancellation
                            .addListener(build.effectiveCut(), build.cancellation()::cancel)
                            .exceptionally(failure -> {
                                throw new SqlException(cancellation.explainError(Futures.toSqlError(failure)));
                            });
                })
                .thenAccept(token::addCut)
                .thenCompose(_ -> token.awaitNode().exceptionally(_ -> null));
    }

    /** Returns whether a statement that has already arrived may use this node's schema. A held cut has its own. */
    public boolean hasCurrentSchema() {
        return lane.leaseWaiters().hasLease() || transaction.hasHeldSnapshot();
    }

    /** Waits, for at most {@code lockstep.wait_timeout}, until the node has a lease. */
    public LoopFuture<Void> awaitLease() {
        return cancellation.startOperation(
                () -> lane.leaseWaiters().awaitLease(settings().waitTimeoutNanos()));
    }

    @Override
    public LoopFuture<Void> sleep(long durationNanos) {
        return cancellation.start(result -> lane.loop().schedule(durationNanos, () -> result.complete(null)));
    }

    @Override
    public LoopFuture<Void> awaitCut(Predicate<Cut> condition, Function<Cut, String> describeLag) {
        return awaitThresholds(
                cut -> condition.test(cut) ? null : CutWaiters.Threshold.ofCut(cut.number() + 1),
                settings().waitTimeoutNanos(),
                describeLag);
    }

    /** Like {@link #awaitCut}, for a condition that need not be tested at every cut. */
    LoopFuture<Void> awaitThresholds(
            CutWaiters.Condition condition, long timeoutNanos, Function<Cut, String> describeLag) {
        if (condition.findThreshold(lane.cluster().latestCut()) == null) {
            return LoopFuture.DONE;
        }
        long minTimeoutNanos = cancellation.isUninterruptible() ? UNINTERRUPTIBLE_WAIT_TIMEOUT_NANOS : 0;
        return cancellation.awaitOperation(
                lane.cutWaiters().awaitCondition(condition, Math.max(timeoutNanos, minTimeoutNanos), describeLag));
    }

    @Override
    public LoopFuture<Catalog> awaitCatalogAfter(long version) {
        return awaitCut(
                        _ -> lane.cluster().metadata().catalog().version() > version,
                        _ -> "node " + lane.runtime().nodeId() + " has not received the schema after version "
                                + version)
                .thenApply(_ -> lane.cluster().metadata().catalog());
    }

    @Override
    public LoopFuture<ShardResult> callShard(Supplier<LoopFuture<ShardResult>> request) {
        return cancellation.startOperation(request).thenApply(result -> {
            token.addResult(result);
            if (result.error() != null) {
                throw new SqlException(result.error());
            }
            return result;
        });
    }

    private static int findUserId(Catalog catalog, String name) {
        User entry = catalog.findUser(name);
        if (entry == null && !catalog.users().isEmpty()) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "role \"" + name + "\" does not exist");
        }
        return entry == null ? NO_USER : entry.id();
    }
}
