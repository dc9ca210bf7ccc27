package io.lockstep.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.analyzer.TestSchema;
import java.util.Base64;
import org.junit.jupiter.api.Test;

class CatalogRestoreTest {
    @Test
    void commandOfAnOlderReleaseIsRefused() {
        String encoded =
                Base64.getEncoder().encodeToString(Codec.of(Catalog.class).encode(Catalog.EMPTY.withFeatureVersion(2)));

        assertThatThrownBy(() -> new TestSchema("ALTER SYSTEM SET restore_catalog = '" + encoded + "'"))
                .hasMessageContaining("does not support feature version 2");
    }

    @Test
    void existingUserKeepsTheIdThatASavedTableAlsoHas() {
        Catalog saved = new TestSchema("CREATE TABLE items (id int PRIMARY KEY)").getCatalog();
        Catalog target = Catalog.EMPTY.apply(new CatalogChange.CreateUser("operator", "", Privilege.ADMIN));
        assertThat(saved.findTable(target.users().getFirst().id())).isNotNull();
        assertThat(target.apply(new CatalogChange.Restore(saved)).users()).isEqualTo(target.users());
    }
}
