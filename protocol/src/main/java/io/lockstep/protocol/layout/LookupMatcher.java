package io.lockstep.protocol.layout;

import io.lockstep.protocol.layout.IndexLayout.Distribution;
import io.lockstep.protocol.layout.IndexLayout.Lookup;
import io.lockstep.protocol.layout.IndexLayout.SharedSource;
import io.lockstep.protocol.layout.PlanNormalizer.Form;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides whether the lookup table of one index can take the place of another's. See journal/design/shared-state.md. */
public final class LookupMatcher {
    private final PlanNormalizer normalizer = new PlanNormalizer();

    /** One of the {@link IndexLayout#groupLookups} of a layout. Only the matcher that has described it can compare it. */
    public static final class Table {
        private final List<Integer> lookupIndexes;
        private final IndexLayout sharedLayout;
        private final List<Form> members;
        private final @Nullable Form references;

        private Table(
                List<Integer> lookupIndexes, IndexLayout sharedLayout, List<Form> members, @Nullable Form references) {
            this.lookupIndexes = lookupIndexes;
            this.sharedLayout = sharedLayout;
            this.members = members;
            this.references = references;
        }

        public List<Integer> getLookupIndexes() {
            return lookupIndexes;
        }

        /** Returns a layout with only this table, and a spine without rows. */
        public IndexLayout getSharedLayout() {
            return sharedLayout;
        }

        private Lookup getFirstMember() {
            return sharedLayout.lookups().getFirst();
        }
    }

    /** Returns the tables of {@code layout} that can be shared. An index with a flat join has none, because it may skip cuts. */
    public List<Table> describeTables(IndexLayout layout) {
        return layout.lookups().isEmpty() || !layout.storesViewRows() || layout.hasFlatJoin()
                ? List.of()
                : layout.groupLookups().stream()
                        .map(lookupIndexes -> describeTable(layout, lookupIndexes))
                        .filter(Objects::nonNull)
                        .toList();
    }

    /** Returns whether {@code provider} has every row and column of {@code needed} in the same partition, and no further error. */
    public boolean covers(Table provider, Table needed) {
        return locateLookups(provider, /* dataflowId= */ 0, needed) != null;
    }

    /**
     * Returns where the dataflow {@code dataflowId}, whose layout is that of {@code provider}, stores each lookup of
     * {@code needed}. Returns null unless it {@link #covers} them.
     */
    public @Nullable List<SharedSource> locateLookups(Table provider, long dataflowId, Table needed) {
        if (provider.getFirstMember().distribution() != needed.getFirstMember().distribution()
                || !provider.getFirstMember()
                        .referenceColumns()
                        .equals(needed.getFirstMember().referenceColumns())
                || !provider.sharedLayout.keys().equals(needed.sharedLayout.keys())
                || provider.members.size() != needed.members.size()
                || !coversReferences(provider.references, needed.references)) {
            return null;
        }
        int keyCount = needed.getFirstMember().referenceColumns().size();
        List<Integer> unusedMembers = new ArrayList<>(Plans.getOrdinals(provider.members.size()));
        List<SharedSource> sources = new ArrayList<>();
        for (Form lookup : needed.members) {
            Integer member = unusedMembers.stream()
                    .filter(candidate -> coversRows(provider.members.get(candidate), lookup, keyCount))
                    .findFirst()
                    .orElse(null);
            if (member == null) {
                return null;
            }
            unusedMembers.remove(/* element */ member);
            List<Expression> storedValues = listValues(provider.members.get(member), keyCount);
            sources.add(new SharedSource(
                    dataflowId,
                    member,
                    listValues(lookup, keyCount).stream()
                            .map(storedValues::indexOf)
                            .toList()));
        }
        return sources;
    }

    private boolean coversRows(Form provider, Form needed, int keyCount) {
        List<Expression> neededValues = listValues(needed, keyCount);
        return provider.source().equals(needed.source())
                && provider.conjuncts().equals(needed.conjuncts())
                && provider.columns()
                        .subList(0, keyCount)
                        .equals(needed.columns().subList(0, keyCount))
                && listValues(provider, keyCount).containsAll(neededValues)
                && listValues(provider, keyCount).stream()
                        .allMatch(value -> !normalizer.canFail(value) || neededValues.contains(value));
    }

    /** A filter only removes references, so the table of a filtered index is part of the unfiltered one. */
    private static boolean coversReferences(@Nullable Form provider, @Nullable Form needed) {
        return provider == null
                || (needed != null
                        && provider.source().equals(needed.source())
                        && provider.columns().equals(needed.columns())
                        && needed.conjuncts().containsAll(provider.conjuncts()));
    }

    private static List<Expression> listValues(Form member, int keyCount) {
        return member.columns().subList(keyCount, member.columns().size());
    }

    private @Nullable Table describeTable(IndexLayout layout, List<Integer> lookupIndexes) {
        Lookup first = layout.lookups().get(lookupIndexes.getFirst());
        boolean isReferenced = first.distribution() == Distribution.REFERENCED;
        if (isReferenced && layout.findLookupOf(first.referenceColumns().getFirst()) >= 0) {
            return null;
        }
        IndexLayout shared = createSharedLayout(layout, lookupIndexes);
        List<Form> members = shared.lookups().stream()
                .map(lookup -> normalizer.normalize(lookup.plan()))
                .filter(Objects::nonNull)
                .toList();
        Form references = isReferenced ? normalizer.normalize(shared.getReferencingRows()) : null;
        return members.size() < lookupIndexes.size() || (isReferenced && (references == null || canFail(references)))
                ? null
                : new Table(lookupIndexes, shared, members, references);
    }

    /** An error of the referencing rows belongs to some keys of one index, and must not fail all users of the table. */
    private boolean canFail(Form references) {
        return !(references.source() instanceof Number)
                || references.conjuncts().stream().anyMatch(normalizer::canFail)
                || references.columns().stream().anyMatch(normalizer::canFail);
    }

    /** The spine's columns are the join key and, for {@link Distribution#REFERENCED}, the column that selects the partition. */
    private static IndexLayout createSharedLayout(IndexLayout layout, List<Integer> lookupIndexes) {
        Lookup first = layout.lookups().get(lookupIndexes.getFirst());
        List<Integer> references = first.referenceColumns();
        List<SqlType> types = first.plan().types().subList(0, references.size());
        List<SortKey> keys = List.of();
        Plan.Project referencingRows = null;
        if (first.distribution() == Distribution.CO_PARTITIONED) {
            keys = List.of(SortKey.ascending(
                    references.indexOf(layout.keys().getFirst().column())));
        } else if (first.distribution() == Distribution.REFERENCED) {
            Plan.Project rows = layout.getReferencingRows();
            referencingRows = new Plan.Project(
                    rows.input(),
                    IntStream.concat(
                                    references.stream().mapToInt(Integer::intValue),
                                    layout.keys().stream().limit(1).mapToInt(SortKey::column))
                            .mapToObj(rows.expressions()::get)
                            .toList());
            types = referencingRows.types();
            keys = layout.keys().isEmpty() ? keys : List.of(SortKey.ascending(references.size()));
        }
        Plan noRows = new Plan.Values(List.of(), List.copyOf(types));
        List<Expression> columns = Plans.getColumnReferences(noRows);
        return new IndexLayout(
                new Plan.Project(noRows, columns),
                keys,
                lookupIndexes.stream()
                        .map(index -> new Lookup(
                                layout.lookups().get(index).plan(),
                                Plans.getOrdinals(references.size()),
                                /* isInner= */ false,
                                first.distribution()))
                        .toList(),
                columns,
                Expressions.TRUE,
                referencingRows,
                /* grouping= */ null,
                /* aggregation= */ null);
    }
}
