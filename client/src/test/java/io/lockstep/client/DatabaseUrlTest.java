package io.lockstep.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatabaseUrlTest {
    @Test
    void parameterValueMayContainAnEqualsSign() {
        assertThat(DatabaseUrl.parse("postgresql://127.0.0.1/shop?password=a=b").password())
                .isEqualTo("a=b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"postgresql://shop:secret/a@127.0.0.1", "postgresql://127.0.0.1?password=a&secret"})
    void errorOmitsThePassword(String url) {
        assertThatThrownBy(() -> DatabaseUrl.parse(url)).hasMessageNotContaining("secret");
    }

    @Test
    void parsesSeveralHostsAndEscapes() {
        DatabaseUrl url = DatabaseUrl.parse("postgres://app:p%40ss+word@a:1,[::1]:2,c/shop?sslmode=require\n");
        assertThat(url.hosts()).map(Object::toString).containsExactly("a:1", "[::1]:2", "c:5432");
        assertThat(List.of(url.user(), url.password(), url.database())).containsExactly("app", "p@ss+word", "shop");
        assertThat(url.parameters()).isEqualTo(Map.of("sslmode", "require"));
        assertThat(url.toString()).doesNotContain("word");
    }

    @Test
    void rejectsAnotherSchemeWithoutRevealingThePassword() {
        assertThatThrownBy(() -> DatabaseUrl.parse("mysql://app:hunter2@host/shop"))
                .hasMessageContaining("postgresql://")
                .hasMessageNotContaining("hunter2");
    }
}
