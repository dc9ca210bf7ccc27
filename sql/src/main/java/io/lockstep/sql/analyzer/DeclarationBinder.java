package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.Declaration;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.syntax.DdlSyntax;
import io.lockstep.sql.syntax.ObjectName;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.Term;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds the statements on schemas, enums, extensions, comments and owners. */
final class DeclarationBinder {
    private static final int MAX_COMMENT_LENGTH = 8192;

    /** The first is built in. Every PostgreSQL database has the second, so dumps and Rails name it even if no function uses it. */
    private static final Set<String> ACCEPTED_EXTENSIONS = Set.of("pg_stat_statements", "plpgsql");

    private final Analysis analysis;
    private final Catalog catalog;
    private final RelationResolver relations;
    private final Namespace namespace;

    DeclarationBinder(Analysis analysis) {
        this.analysis = analysis;
        catalog = analysis.getCatalog();
        relations = analysis.getRelations();
        namespace = relations.getNamespace();
    }

    Command bind(DdlSyntax.OnDeclaration ddl) {
        return switch (ddl) {
            case DdlSyntax.CreateSchema create -> bindCreateSchema(create);
            case DdlSyntax.CreateEnum create -> bindCreateEnum(create);
            case DdlSyntax.AddEnumLabel add -> {
                Declaration.EnumType type =
                        (Declaration.EnumType) getObject(new ObjectName(ObjectName.Kind.TYPE, add.name()));
                yield add.ifNotExists() && type.hasLabel(add.label())
                        ? DdlBinder.createSkip("enum label \"" + add.label() + "\" already exists")
                        : DdlBinder.createCommand(
                                new CatalogChange.AddEnumLabel(type.id(), add.label(), add.neighbor(), add.isBefore()));
            }
            case DdlSyntax.DropDeclarations drop -> bindDrop(drop);
            case DdlSyntax.SetComment comment -> bindComment(comment);
            case DdlSyntax.RequireExtension(String name) -> {
                if (!ACCEPTED_EXTENSIONS.contains(name)) {
                    throw SqlException.unsupported("extension \"" + name + "\"");
                }
                yield DdlBinder.createSkip("extension \"" + name + "\" needs no installation");
            }
            case DdlSyntax.SetOwner set -> {
                if (set.ifExists() && findObject(set.object()) == null) {
                    yield DdlBinder.createSkip("relation \"" + set.object().name() + "\" does not exist");
                }
                var _ = getObject(set.object());
                checkOwner(set.owner());
                yield new Command.Ddl(null, List.of(), List.of());
            }
        };
    }

    private Command bindCreateSchema(DdlSyntax.CreateSchema create) {
        String name = create.name();
        checkOwner(create.owner());
        if (name.startsWith("pg_")
                || name.equals("information_schema")
                || name.equals("lockstep")
                || name.contains(".")) {
            throw new SqlException(SqlState.RESERVED_NAME, "unacceptable schema name \"" + name + "\"")
                    .withDetail("It is reserved for the system, or contains a dot.");
        }
        return namespace.hasSchema(name)
                ? skipDuplicate(create.ifNotExists(), SqlState.DUPLICATE_SCHEMA, "schema \"" + name + "\"")
                : DdlBinder.createCommand(new CatalogChange.CreateSchema(name));
    }

    private Command bindCreateEnum(DdlSyntax.CreateEnum create) {
        Declaration.EnumType type =
                new Declaration.EnumType(CatalogObject.UNASSIGNED_ID, relations.getNewName(create.name()), List.of());
        if (catalog.findObject(type.name()) != null) {
            return skipDuplicate(
                    create.ifNotExists(),
                    SqlState.DUPLICATE_OBJECT,
                    "type \"" + create.name().name() + "\"");
        }
        for (String label : create.labels()) {
            type = type.addLabel(label, null, /* isBefore= */ false);
        }
        return DdlBinder.createCommand(new CatalogChange.CreateEnum(type));
    }

    private static Command skipDuplicate(boolean ifNotExists, String sqlState, String description) {
        if (!ifNotExists) {
            throw new SqlException(sqlState, description + " already exists");
        }
        return DdlBinder.createSkip(description + " already exists");
    }

    private Command bindDrop(DdlSyntax.DropDeclarations drop) {
        DropBinder binder = new DropBinder(analysis);
        for (ObjectName name : drop.names()) {
            if (drop.ifExists() && findObject(name) == null) {
                binder.addNotice(createMissingError(name).error().message() + ", skipping");
                continue;
            }
            CatalogObject object = getObject(name);
            if (object instanceof Declaration.Database) {
                throw SqlException.unsupported("dropping the schema \"public\"");
            }
            if (drop.isCascade() && object instanceof Declaration.Schema schema) {
                // Indexes and owned sequences are dropped with their relations.
                namespace.listMembers(schema.getSchemaName()).stream()
                        .filter(member -> !(member instanceof Index)
                                && !(member instanceof Sequence sequence && sequence.ownerTableId() != 0))
                        .forEach(binder::dropRelation);
            }
            binder.dropRelation(object);
        }
        return binder.finishDrop(drop.isCascade());
    }

    private Command bindComment(DdlSyntax.SetComment comment) {
        if (comment.text().length() > MAX_COMMENT_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a comment has at most " + MAX_COMMENT_LENGTH + " characters");
        }
        CatalogObject object = comment.column() == null
                ? getObject(comment.object())
                : relations.getTableOrView(comment.object().name());
        if (object instanceof Declaration.Database) {
            throw SqlException.unsupported("a comment on the schema \"public\"");
        }
        int attributeNumber = comment.column() == null
                ? 0
                : Scope.EMPTY
                        .withFields(Scope.createFields(null, catalog.getColumns(object.id()), 0))
                        .resolveColumn(new Term.ColumnName(null, comment.column(), 0))
                        .column()
                        .attributeNumber();
        int ownerId = object instanceof Index index && catalog.findIndex(index.id()) == null
                ? index.relationId()
                : object.id();
        return DdlBinder.createCommand(new CatalogChange.SetComment(new Declaration.Comment(
                CatalogObject.UNASSIGNED_ID, ownerId, object.id(), attributeNumber, comment.text())));
    }

    /** Administrators own every object together. */
    private void checkOwner(@Nullable String userName) {
        if (userName != null && catalog.getUser(userName).privilege() != Privilege.ADMIN) {
            throw SqlException.unsupported("an owner without the admin privilege")
                    .withHint("Use GRANT, or dump with --no-owner.");
        }
    }

    /** The database stands for the schema {@code public}, which has no declaration. */
    private @Nullable CatalogObject findObject(ObjectName object) {
        RelationName name = object.name();
        return switch (object.kind()) {
            case RELATION -> relations.findRelation(name);
            case TYPE -> namespace.findEnum(name.schema(), name.name());
            case SCHEMA ->
                name.name().equals(Namespace.PUBLIC) ? catalog.getDatabase() : namespace.findSchema(name.name());
        };
    }

    private CatalogObject getObject(ObjectName name) {
        CatalogObject object = findObject(name);
        if (object == null) {
            throw createMissingError(name);
        }
        return object;
    }

    private static SqlException createMissingError(ObjectName object) {
        String sqlState = switch (object.kind()) {
            case RELATION -> SqlState.UNDEFINED_TABLE;
            case TYPE -> SqlState.UNDEFINED_OBJECT;
            case SCHEMA -> SqlState.INVALID_SCHEMA_NAME;
        };
        return new SqlException(
                sqlState, object.kind().name().toLowerCase(Locale.ROOT) + " \"" + object.name() + "\" does not exist");
    }
}
