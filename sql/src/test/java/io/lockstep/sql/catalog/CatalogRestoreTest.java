package io.lockstep.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.analyzer.TestSchema;
import org.junit.jupiter.api.Test;

class CatalogRestoreTest {
    @Test
    void existingUserKeepsTheIdThatASavedTableAlsoHas() {
        Catalog saved = new TestSchema("CREATE TABLE items (id int PRIMARY KEY)").getCatalog();
        Catalog target = Catalog.EMPTY.apply(new CatalogChange.CreateUser("operator", "", Privilege.ADMIN));
        assertThat(saved.findTable(target.users().getFirst().id())).isNotNull();
        assertThat(target.apply(new CatalogChange.Restore(saved)).users()).isEqualTo(target.users());
    }
}
