package io.lockstep.testing.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.LockModeType;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.Version;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.junit.jupiter.api.Test;

final class HibernateIT extends ClientTestBase {
    @Entity(name = "Author")
    static class Author {
        @Id
        @GeneratedValue
        Long id;

        @Version
        int version;

        @Column(nullable = false, length = 40, unique = true)
        String name;

        BigDecimal royalties = BigDecimal.ZERO;
    }

    @Entity(name = "Book")
    static class Book {
        @Id
        @GeneratedValue(strategy = GenerationType.IDENTITY)
        Long id;

        @ManyToOne
        Author author;

        String title;
        Instant publishedAt = Instant.parse("2030-01-02T03:04:05Z");
    }

    @Test
    void createsValidatesAndUsesSchema() {
        createFactory("create").close();
        createFactory("update").close();
        try (SessionFactory factory = createFactory("validate")) {
            Author author = new Author();
            author.name = "Ada";
            factory.inTransaction(session -> session.persist(author));
            for (String title : List.of("Notes A", "Notes B", "Notes C", "Letters")) {
                Book book = new Book();
                book.author = author;
                book.title = title;
                factory.inTransaction(session -> session.persist(book));
            }
            factory.inTransaction(session ->
                    session.find(Author.class, author.id, LockModeType.PESSIMISTIC_WRITE).royalties = BigDecimal.TEN);

            List<Book> page = factory.fromTransaction(session -> session.createSelectionQuery(
                            "from Book b join fetch b.author a where b.title like :pattern and a.id in :ids order by b.title desc",
                            Book.class)
                    .setParameter("pattern", "Notes%")
                    .setParameter("ids", List.of(author.id, -1L))
                    .setFirstResult(1)
                    .setMaxResults(2)
                    .getResultList());
            assertThat(page).extracting(book -> book.title).containsExactly("Notes B", "Notes A");
            assertThat(page.getFirst().publishedAt).isEqualTo(new Book().publishedAt);
            assertThat(page.getFirst().author.royalties).isEqualByComparingTo("10");
            assertThat(page.getFirst().author.version).isEqualTo(1);

            Author namesake = new Author();
            namesake.name = "Ada";
            assertThatThrownBy(() -> factory.inTransaction(session -> session.persist(namesake)))
                    .hasMessageContaining("duplicate key");
            assertThatThrownBy(() ->
                            factory.inTransaction(session -> session.remove(session.find(Author.class, author.id))))
                    .hasMessageContaining("violates foreign key");
            factory.inTransaction(session -> {
                session.createSelectionQuery("from Book", Book.class)
                        .getResultList()
                        .forEach(session::remove);
                session.remove(session.find(Author.class, author.id));
            });
            assertThat(factory.<Author>fromTransaction(session -> session.find(Author.class, author.id)))
                    .isNull();
        }
        createFactory("drop").close();
        assertThatThrownBy(() -> createFactory("validate")).hasMessageContaining("missing table");
    }

    private SessionFactory createFactory(String schemaAction) {
        return new Configuration()
                .addAnnotatedClass(Author.class)
                .addAnnotatedClass(Book.class)
                .setProperty("jakarta.persistence.jdbc.url", cluster.getJdbcUrl(0))
                .setProperty("hibernate.hbm2ddl.auto", schemaAction)
                .setProperty("hibernate.hbm2ddl.halt_on_error", "true")
                .buildSessionFactory();
    }
}
