package io.lockstep.testing;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.google.common.collect.Sets;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceRule;
import io.lockstep.sql.plan.AccessPath;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    /** A module may use only those on later lines. */
    private static final List<List<String>> LAYERS = List.of(
            List.of("cli"),
            List.of("server", "bench"),
            List.of("gateway", "controller", "shard", "projector", "view", "audit"),
            List.of("protocol", "pgwire"),
            List.of("sql"),
            List.of("storage", "replication"),
            List.of("runtime", "client", "jdbc"));

    /** The dependencies that close the existing package cycles. This list may only shrink. */
    private static final List<Map.Entry<String, String>> CYCLIC_DEPENDENCIES = List.of(
            Map.entry("runtime", "runtime.memory"),
            Map.entry("runtime", "runtime.work"),
            Map.entry("sql.catalog", "sql.expression"),
            Map.entry("sql.catalog", "sql.plan"),
            Map.entry("sql.expression", "sql.plan"),
            Map.entry("sql.system", "sql.analyzer"));

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.lockstep");

    @Test
    void dependenciesPointOneWay() {
        Set<String> sameOrHigher = new LinkedHashSet<>(List.of("testing", "simulation"));
        for (List<String> layer : LAYERS) {
            sameOrHigher.addAll(layer);
            for (String module : layer) {
                noClasses()
                        .that()
                        .resideInAnyPackage(toPackages(List.of(module)))
                        .should()
                        .dependOnClassesThat()
                        .resideInAnyPackage(toPackages(Sets.difference(sameOrHigher, Set.of(module))))
                        .check(CLASSES);
            }
        }
    }

    @Test
    void packagesHaveNoNewCycles() {
        SliceRule rule = slices().matching("io.lockstep.(**)").should().beFreeOfCycles();
        for (Map.Entry<String, String> dependency : CYCLIC_DEPENDENCIES) {
            rule = rule.ignoreDependency(
                    resideInAPackage("io.lockstep." + dependency.getKey()),
                    resideInAPackage("io.lockstep." + dependency.getValue()));
        }
        rule.check(CLASSES);
    }

    @Test
    void rolesReceiveTheirClockRandomnessNetworkAndDisk() {
        List<String> modules = Stream.concat(LAYERS.get(2).stream(), Stream.of("protocol", "pgwire", "replication"))
                .toList();
        noClasses()
                .that()
                .resideInAnyPackage(toPackages(modules))
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .callMethod(UUID.class, "randomUUID")
                .orShould()
                .callMethod(Thread.class, "start")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(ThreadLocalRandom.class, SecureRandom.class, ExecutorService.class, Path.class)
                .orShould()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "io.lockstep.runtime.system..",
                        "io.lockstep.runtime.os",
                        "java.nio.channels..",
                        "io.netty.channel..",
                        "org.rocksdb..")
                .check(CLASSES);
    }

    @Test
    void transactionCoordinatorKnowsNeitherSessionsNorTheClientProtocol() {
        noClasses()
                .that()
                .resideInAPackage("io.lockstep.gateway.transaction")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(toPackages(List.of(
                        "pgwire",
                        "gateway.frontend",
                        "gateway.query",
                        "gateway.session",
                        "gateway.statement",
                        "gateway.write")))
                .check(CLASSES);
    }

    /** A residual filter is correct only together with its key ranges, so plans keep the whole filter. */
    @Test
    void onlyReadersOfKeyRangesUseResidualFilters() {
        noClasses()
                .that()
                .haveNameNotMatching(".*\\.(RowFinder\\$CompiledPath|IndexAccess|TableScans)")
                .should()
                .callMethod(AccessPath.class, "residual")
                .check(CLASSES);
    }

    private static String[] toPackages(Collection<String> modules) {
        return modules.stream().map(module -> "io.lockstep." + module + "..").toArray(String[]::new);
    }
}
