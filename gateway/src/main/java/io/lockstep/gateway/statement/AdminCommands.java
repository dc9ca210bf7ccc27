package io.lockstep.gateway.statement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.lockstep.gateway.query.ConstraintCheck;
import io.lockstep.gateway.schema.SchemaPublisher;
import io.lockstep.gateway.session.FollowedTables;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.settings.Setting;
import io.lockstep.gateway.settings.Settings;
import io.lockstep.gateway.write.GlobalIndexBuild;
import io.lockstep.pgwire.ScramVerifier;
import io.lockstep.protocol.layout.FanOuts;
import io.lockstep.protocol.layout.ViewQueryValidator;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The statements that the controller applies: schema changes, rebuilds, users and cluster settings. */
final class AdminCommands {
    private AdminCommands() {}

    static LoopFuture<Void> changeSchema(Session session, Catalog catalog, Command.Ddl ddl) {
        ddl.notices().forEach(session::sendNotice);
        CatalogChange change = ddl.change();
        if (change == null) {
            // A script must read the same from views when it runs again.
            session.coordinator().recordScriptStatement();
            return LoopFuture.DONE;
        }
        if (change instanceof CatalogChange.DropUser(String name) && name.equals(session.user())) {
            throw new SqlException(SqlState.OBJECT_IN_USE, "current user cannot be dropped");
        }
        if (change instanceof CatalogChange.SetUserDefault(String userName, String name, String value)
                && name != null
                && value != null) {
            // A default that cannot be set would refuse the user's logins.
            var _ = Settings.DEFAULTS
                    .withAll(catalog.getUser(userName).settings())
                    .with(name, value);
        }
        if (change instanceof CatalogChange.SetDatabaseDefault(String name, String value)
                && name != null
                && value != null) {
            var _ = Settings.DEFAULTS.withAll(catalog.getDatabase().settings()).with(name, value);
        }
        validateViews(catalog, change);
        FollowedTables.checkSchemaChange(session, catalog, change);
        noteFanOuts(session, catalog, change);

        List<SchemaPublisher.Validation> validations = new ArrayList<>();
        ddl.rowChecks()
                .forEach(check ->
                        validations.add(readsOwnWrites -> ConstraintCheck.checkRows(session, check, readsOwnWrites)));
        validations.addAll(GlobalIndexBuild.listBuilds(session, catalog, change));
        return session.schema().applyChange(catalog, change, validations);
    }

    /** Fails with 40001 if IF [NOT] EXISTS skips something only because the private catalog lacks another session's change. */
    static LoopFuture<Void> checkSkippedActions(Session session, CompiledStatement statement, Command.Ddl ddl) {
        Catalog base = ddl.notices().isEmpty() ? null : session.schema().findPrivateBase();
        if (base == null) {
            return LoopFuture.DONE;
        }
        Catalog current = session.lane().cluster().metadata().catalog();
        return SessionWork.compute(session, () -> {
                    List<String> notices = statement.listNoticesIn(base);
                    // A statement that needs the private changes binds in neither.
                    return notices == null
                            ? streamChangedNames(base, current).noneMatch(name -> isNamedInNotices(ddl, name))
                            : notices.equals(statement.listNoticesIn(current));
                })
                .thenAccept(isUnchanged -> {
                    if (!isUnchanged) {
                        throw new SqlException(
                                SqlState.SERIALIZATION_FAILURE,
                                "an object of this statement was created or dropped concurrently");
                    }
                });
    }

    /** Returns the names that a relation has gained or lost between {@code base} and {@code current}. */
    private static Stream<String> streamChangedNames(Catalog base, Catalog current) {
        return current.listChangedIds(base).stream()
                .flatMap(id ->
                        Sets.symmetricDifference(Set.copyOf(listNames(base, id)), Set.copyOf(listNames(current, id)))
                                .stream());
    }

    /** A notice quotes the skipped name as it was written, with or without a schema. */
    private static boolean isNamedInNotices(Command.Ddl ddl, String name) {
        return ddl.notices().stream()
                .anyMatch(notice -> notice.contains('"' + name + '"') || notice.contains('.' + name + '"'));
    }

    /** Returns the names of the relation {@code id} and of the indexes that are stored in it. */
    private static List<String> listNames(Catalog catalog, int id) {
        CatalogObject relation = catalog.findRelation(id);
        return Stream.concat(
                        Stream.ofNullable(relation),
                        relation instanceof Table table ? table.localIndexes().stream() : Stream.empty())
                .map(CatalogObject::name)
                .toList();
    }

    static LoopFuture<Void> refreshView(Session session, int viewId) {
        if (session.schema().isUnpublished(viewId)) {
            return LoopFuture.DONE; // COMMIT builds it.
        }
        return session.changeSchema(() -> session.lane().controller().rebuild(viewId))
                .thenRun(session.coordinator()::recordScriptStatement);
    }

    static LoopFuture<Void> defineUser(Session session, Catalog catalog, Command.DefineUser user) {
        if (user.isNew()
                || user.privilege() != null
                || !user.name().equals(session.user())
                || session.transaction().isolation().isReadOnly()) {
            session.checkAccess(Privilege.ADMIN, user.isNew() ? "CREATE USER" : "ALTER USER");
        }
        String password = user.password();
        if (password == null ? user.isNew() : password.isEmpty()) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "user \"" + user.name() + "\" needs a password");
        }
        if (password != null && password.length() > ScramVerifier.MAX_PASSWORD_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a password of " + password.length() + " characters exceeds the limit of "
                            + ScramVerifier.MAX_PASSWORD_LENGTH);
        }
        String verifier = password == null ? null : createVerifier(session, password);
        CatalogChange change = user.isNew()
                ? new CatalogChange.CreateUser(user.name(), requireNonNull(verifier), requireNonNull(user.privilege()))
                : new CatalogChange.AlterUser(user.name(), verifier, user.privilege());
        return changeSchema(session, catalog, new Command.Ddl(change, List.of(), List.of()));
    }

    private static String createVerifier(Session session, String password) {
        return Objects.requireNonNullElseGet(
                        ScramVerifier.tryDecode(password),
                        () -> ScramVerifier.fromPassword(
                                password, session.lane().runtime().secretRandom()))
                .encode();
    }

    static LoopFuture<Void> alterSystem(Session session, Command.AlterSystem setting) {
        session.coordinator().checkOutsideBlock("ALTER SYSTEM");
        if (Setting.findByName(setting.name()) != null) {
            return changeSchema(
                    session,
                    session.transaction().getCatalog(),
                    new Command.Ddl(
                            new CatalogChange.SetDatabaseDefault(setting.name(), setting.value()),
                            List.of(),
                            List.of()));
        }
        return session.cancellation()
                .startOperation(() -> session.lane().controller().alterSystem(setting.name(), setting.value()));
    }

    private static void noteFanOuts(Session session, Catalog catalog, CatalogChange change) {
        switch (change) {
            case CatalogChange.CreateView(View view) ->
                noteFanOuts(
                        session,
                        catalog,
                        view,
                        List.of(SortKey.ascending(0)),
                        "the index on the first column of \"" + view.name() + '"');
            case CatalogChange.CreateIndex(Index index)
            when catalog.findRelation(index.relationId()) instanceof View view ->
                noteFanOuts(session, catalog, view, index.keys(), "index \"" + index.name() + '"');
            case CatalogChange.ReplaceView(View view) -> {
                List<Index> indexes = catalog.getIndexes(view.id());
                if (indexes.isEmpty()) {
                    noteFanOuts(session, catalog, new CatalogChange.CreateView(view));
                }
                indexes.forEach(
                        index -> noteFanOuts(session, catalog, view, index.keys(), "index \"" + index.name() + '"'));
            }
            case CatalogChange.Batch batch -> batch.changes().forEach(part -> noteFanOuts(session, catalog, part));
            default -> {}
        }
    }

    private static void noteFanOuts(
            Session session, Catalog catalog, View view, List<SortKey> keys, String indexDescription) {
        Set<String> tableNames = view.isFlat()
                        || view.isPlain()
                        || view.bindingError() != null
                        || view.columns().isEmpty()
                ? Set.of()
                : FanOuts.listTables(Plans.inlineViews(view.plan(), catalog), keys);
        if (!tableNames.isEmpty()) {
            session.sendNotice(
                    "a change to a row of %s can rewrite all rows that are joined to it in %s, whose reads wait for that"
                            .formatted(String.join(" or ", tableNames), indexDescription));
        }
    }

    private static void validateViews(Catalog catalog, CatalogChange change) {
        switch (change) {
            case CatalogChange.CreateView(View view) -> validateView(catalog, view);
            case CatalogChange.ReplaceView(View view) -> validateView(catalog, view);
            case CatalogChange.Batch batch -> batch.changes().forEach(part -> validateViews(catalog, part));
            default -> {}
        }
    }

    /** The controller checks the materialized views above a plain view that is replaced. */
    private static void validateView(Catalog catalog, View view) {
        if (!view.isPlain()) {
            ViewQueryValidator.validate(Plans.expandScans(view.plan(), catalog));
        }
    }
}
