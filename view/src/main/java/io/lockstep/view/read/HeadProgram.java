package io.lockstep.view.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.view.read.ReadProgram.Field;
import io.lockstep.view.read.ReadProgram.Fragment;
import io.lockstep.view.read.ReadProgram.Probe;
import io.lockstep.view.read.ReadProgram.Segment;
import io.lockstep.view.table.EncodedHead;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link HeadReader} executes a {@link ReadProgram}. Its rows are the join keys of a spine row, then the encoded result
 * columns of that row.
 *
 * @param format identical for programs whose rows are alike
 * @param keyFields the spine fields that are join keys
 * @param stages the probes, whose key fields refer to the rows of the head reader
 * @param fragments the parts of a result row
 */
record HeadProgram(
        EncodedHead.Format format,
        EncodedHead.Format reverseFormat,
        Field[] keyFields,
        Field[] columnFields,
        ColumnEncoder[] encoders,
        Probe[][] stages,
        Fragment[] fragments) {

    /** The {@link Fragment#lookupIndex} of spine columns. */
    static final int SPINE = -1;

    private static final Interner<EncodedHead.Format> FORMATS = Interners.newWeakInterner();

    private record RowFormat(List<Field> keyFields, List<ReadProgram.ColumnFormat> columns) {}

    /** Returns null unless {@code program} only sends stored fields, and joins only on fields of the spine. */
    static @Nullable HeadProgram tryCompile(ReadProgram program, IndexLayout layout) {
        if (program.isMetered || layout.keys().isEmpty() || program.stages.length > 1) {
            return null;
        }
        List<Field> keyFields = new ArrayList<>();
        List<Probe> probes = new ArrayList<>();
        for (Probe probe : program.stages.length == 0 ? new Probe[0] : program.stages[0]) {
            int start = keyFields.size();
            Collections.addAll(keyFields, probe.keyFields());
            Field[] fields = IntStream.range(start, keyFields.size())
                    .mapToObj(index -> new Field(0, index))
                    .toArray(Field[]::new);
            boolean joinsOnLeadingKey = fields.length == 1
                    && probe.keyFields()[0].index() == layout.keys().getFirst().column();
            probes.add(new Probe(probe.lookupIndex(), fields, probe.joins(), joinsOnLeadingKey));
        }
        List<Field> columnFields = new ArrayList<>();
        List<Integer> columnIndexes = new ArrayList<>();
        List<Fragment> fragments = new ArrayList<>();
        for (int i = 0, column = 0; i < program.segments.length; ) {
            Fragment fragment = program.fragments[i];
            if (fragment == null) {
                int firstColumn = columnFields.size();
                int end = i;
                for (; end < program.segments.length && program.fragments[end] == null; end++) {
                    Segment segment = program.segments[end];
                    IntStream.range(0, segment.fieldCount())
                            .forEach(field -> columnFields.add(
                                    new Field(0, requireNonNull(segment.start()).index() + field)));
                }
                fragment = new Fragment(SPINE, firstColumn, columnFields.size() - firstColumn, end - i);
                IntStream.range(column, column + fragment.columnCount()).forEach(columnIndexes::add);
            }
            fragments.add(fragment);
            i += fragment.segmentCount();
            column += fragment.columnCount();
        }
        var rows = new RowFormat(
                keyFields,
                columnIndexes.stream().map(program.columnFormats::get).toList());
        return new HeadProgram(
                FORMATS.intern(new EncodedHead.Format(rows, false)),
                FORMATS.intern(new EncodedHead.Format(rows, true)),
                keyFields.toArray(Field[]::new),
                columnFields.toArray(Field[]::new),
                columnIndexes.stream()
                        .map(index -> program.columnEncoders[index])
                        .toArray(ColumnEncoder[]::new),
                new Probe[][] {probes.toArray(Probe[]::new)},
                fragments.toArray(Fragment[]::new));
    }
}
