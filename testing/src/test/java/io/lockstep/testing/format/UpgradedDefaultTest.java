package io.lockstep.testing.format;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.analyzer.CatalogRebinder;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.FeatureVersion;
import io.lockstep.sql.catalog.TableColumn;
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

    @RegisterExtension
    final KnownBug knownBug = new KnownBug();

    @Test
    void typedCharLiteralKeepsItsLength() {
        Catalog stored = Codec.of(Catalog.class).decode(Base64.getMimeDecoder().decode(ENCODED_CATALOG));
        Catalog upgraded = CatalogRebinder.rebindCatalog(stored, FeatureVersion.LATEST, _ -> {});
        TableColumn label =
                requireNonNull(upgraded.findTable("labels")).columns().getLast();
        Object value = ExpressionCompiler.compile(requireNonNull(label.defaultValue()))
                .evaluate(new Object[0], EvaluationContext.EMPTY);

        knownBug.expectFailure("but was: \"a\"");
        assertThat(value).isEqualTo("abc");
    }
}
