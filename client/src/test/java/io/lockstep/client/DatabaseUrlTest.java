package io.lockstep.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
        assertThat(url.options().values()).containsEntry("sslmode", "require");
        assertThat(url.toString()).doesNotContain("word");
    }

    @Test
    void rejectsAnotherSchemeWithoutRevealingThePassword() {
        assertThatThrownBy(() -> DatabaseUrl.parse("mysql://app:hunter2@host/shop"))
                .hasMessageContaining("postgresql://")
                .hasMessageNotContaining("hunter2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ssl_mode=require",
                "sslmode=verify_full",
                "sslmode=",
                "channel_binding=",
                "gssencmode=require",
                "sslcrl=list.pem",
                "require_auth=gss"
            })
    void refusesAnOptionThatItWouldNotEnforce(String parameter) {
        assertThatThrownBy(() -> DatabaseUrl.parse("postgresql://127.0.0.1/shop?" + parameter))
                .hasMessageContaining(parameter.substring(0, parameter.indexOf('=')));
    }

    @Test
    void environmentSuppliesWhatTheUrlLacks() {
        Map<String, String> environment = Map.of(
                "PGSSLMODE", "verify-full", "PGSSLROOTCERT", "roots.pem", "PGCHANNELBINDING", "disable", "PGPORT", "7");
        DatabaseUrl url = DatabaseUrl.parse("postgresql://a,b:2/shop?channel_binding=require", environment);
        assertThat(url.hosts()).map(Object::toString).containsExactly("a:7", "b:2");
        assertThat(url.options().toJdbcProperties())
                .isEqualTo(Map.of("sslmode", "verify-full", "sslrootcert", "roots.pem", "channelBinding", "require"));
    }

    @Test
    void requireVerifiesWithTheRootCertificatesUnderHome(@TempDir Path home) throws IOException {
        Files.createFile(Files.createDirectory(home.resolve(".postgresql")).resolve("root.crt"));
        DatabaseUrl url =
                DatabaseUrl.parse("postgresql://127.0.0.1/shop?sslmode=require", Map.of("HOME", home.toString()));
        assertThat(url.options().getSslMode()).isEqualTo("verify-ca");
    }

    @Test
    void queryParametersOverrideTheAddress() {
        assertThat(DatabaseUrl.parse("postgresql://a:1/shop?host=b&port=2").hosts())
                .map(Object::toString)
                .containsExactly("b:2");
    }
}
