package io.lockstep.gateway.statement;

import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.settings.Settings;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Namespace;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a session on which a compilation depends.
 *
 * @param userName the user for whom {@code $user} in the search path stands, or null if no user has a schema
 */
record BindingSettings(
        ZoneId timeZone, List<String> searchPath, @Nullable String userName) {
    static BindingSettings of(Session session, Catalog catalog) {
        Namespace namespace = new Namespace(catalog, List.of());
        boolean dependsOnUser = catalog.users().stream().anyMatch(user -> namespace.hasSchema(user.name()));
        return new BindingSettings(
                session.settings().timeZone(), session.settings().searchPath(), dependsOnUser ? session.user() : null);
    }

    boolean matches(Session session) {
        Settings settings = session.settings();
        return timeZone.equals(settings.timeZone())
                && searchPath.equals(settings.searchPath())
                && (userName == null || userName.equals(session.user()));
    }
}
