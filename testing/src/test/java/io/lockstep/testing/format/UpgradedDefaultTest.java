package io.lockstep.testing.format;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.analyzer.CatalogRebinder;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.testing.KnownBug;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Release 0.3.0 stored a default without its text. */
class UpgradedDefaultTest {
    /** Its backup's catalog.bin after {@code CREATE TABLE labels (id int PRIMARY KEY, label text DEFAULT char 'abc')}. */
    private static final String ENCODED_CATALOG = """
            CQKGgAIBAQuCgAKCgAICAQZsYWJlbHMBAggBAmlkBAGfgQ0eAQABAAEAJKc4AAAIAQVsYWJlbAQBACc9LQEAAAFuGLiPAwIBYQQB
            ACc9LQEAAQAkpzgAAAELbGFiZWxzX3BrZXkBAQEAAQABAAEAAQABAAEAAQEFgIACAQhsb2Nrc3RlcAGFAVNDUkFNLVNIQS0yNTYk
            NDA5NjovTXFPenhGeWhuMnJEQ1I1OW91RXZ3PT0kMXhUTmdXVElJZ0JmTERkdi9SbU9QV0VsQ2h5NHRpVUFqdGg2VEwzeEtwOD06
            QXZzYThDSDlIaFF0RCs2QzkrdDVmUDZ1a05WOUxWTUw0NmZrL0JRemlZbz0BA7QLLwEA
            """;

    /** Likewise with a second column {@code v int} and {@code CHECK (v * 2 > position('a' IN label))}, after v became bigint. */
    private static final String ENCODED_CATALOG_WITH_CHECK = """
            CQSGgAIBAQuCgAKCgAIEAQZsYWJlbHMBAwgBAmlkBAGfgQ0eAQABAAEAJKc4AAAIAQF2BAF0xe7vAQAAAAEAJKc4AAAIAQVsYWJl
            bAQBACc9LQEAAAFuGLiPAwIBYQQBACc9LQEAAQAkpzgAAAELbGFiZWxzX3BrZXkBAQEAAQEDAQxsYWJlbHNfY2hlY2sBRHzIKQQB
            O7L32gEAH+5+BAEMKihpbnQ0LGludDQpAQIBeKO/dgMCBAGfgQ0eAQABbhi4jwMBBAQBn4ENHgEABAGfgQ0eAQABAB/ufgQBE3Bv
            c2l0aW9uKHRleHQsdGV4dCkBAgF4o792AwQEAQAnPS0BAAFuGLiPAwIBYQQBACc9LQEABAGfgQ0eAQABAAEAAQABAAEAAQEFgIAC
            AQhsb2Nrc3RlcAGFAVNDUkFNLVNIQS0yNTYkNDA5NjpKUi9RNUxXVWNYbTdyY2pQZjFKOXFBPT0kZjE3MEExdjNIbWZwVmlYYkNY
            ZUFweGlBYXp2M0l0eStRZTMzS2JhSkE3TT06Y1NMZlFHcXZRaTlzWXozTkgrOXR0SVRUbG1SdS9QcnE5NFZHU1NtZzNtRT0BA7QL
            LwEA
            """;

    @RegisterExtension
    final KnownBug knownBug = new KnownBug();

    @Test
    void typedCharLiteralKeepsItsLength() {
        TableColumn label = upgradeTable(ENCODED_CATALOG).columns().getLast();
        Object value = ExpressionCompiler.compile(requireNonNull(label.defaultValue()))
                .evaluate(new Object[0], EvaluationContext.EMPTY);

        knownBug.expectFailure("but was: \"a\"");
        assertThat(value).isEqualTo("abc");
    }

    @Test
    void checkWithPositionUsesTheWiderType() {
        Evaluator check = ExpressionCompiler.compile(
                upgradeTable(ENCODED_CATALOG_WITH_CHECK).checks().getFirst().condition());
        Throwable failure =
                catchThrowable(() -> check.evaluate(new Object[] {1L, 2_000_000_000L, "a"}, EvaluationContext.EMPTY));

        knownBug.expectFailure("integer out of range");
        assertThat(failure).isNull();
    }

    private static Table upgradeTable(String encodedCatalog) {
        Catalog stored = Codec.of(Catalog.class).decode(Base64.getMimeDecoder().decode(encodedCatalog));
        Catalog upgraded = CatalogRebinder.rebindCatalog(stored, _ -> {});
        return requireNonNull(upgraded.findTable("labels"));
    }
}
