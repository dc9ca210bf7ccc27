package io.lockstep.sql.function;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.type.SqlType;
import java.util.List;

/** PostgreSQL's common functions and operators that are not implemented, so that a call gets 0A000 instead of 42883. */
public final class UnsupportedFunctions {
    private static final ImmutableSet<String> NAMES = Identifiers.splitWords("""
            #- @? @@ acosd acosh age array_dims array_fill array_ndims array_positions array_replace asind
            asinh atan2d atand atanh bit_and bit_count bit_length bit_or bit_xor convert convert_from convert_to corr cosd
            cosh cot cotd covar_pop covar_samp current_time date_bin factorial gcd get_bit get_byte
            json_array_elements json_array_elements_text json_each
            json_each_text json_extract_path json_extract_path_text json_object json_object_agg json_object_keys
            json_strip_nulls jsonb_each jsonb_each_text jsonb_extract_path jsonb_extract_path_text jsonb_insert
            jsonb_object jsonb_object_agg jsonb_path_exists jsonb_path_match jsonb_path_query jsonb_path_query_array
            jsonb_path_query_first jsonb_pretty jsonb_strip_nulls justify_days justify_hours justify_interval lcm
            make_interval make_time make_timestamp make_timestamptz min_scale normalize num_nonnulls num_nulls parse_ident
            pg_advisory_lock_shared pg_advisory_unlock_shared pg_advisory_xact_lock_shared pg_column_size
            pg_current_xact_id pg_database_size pg_notify
            pg_try_advisory_lock_shared pg_try_advisory_xact_lock_shared phraseto_tsquery
            plainto_tsquery quote_nullable regexp_count regexp_instr regexp_like regexp_matches regexp_substr
            set_bit set_byte setseed sha224 sha384 sha512 sind sinh statement_timestamp stddev stddev_pop stddev_samp tand
            tanh timeofday to_ascii to_date to_hex to_number to_tsquery to_tsvector trim_array txid_current unistr
            var_pop var_samp variance websearch_to_tsquery width_bucket
            """);

    /** Further overloads of the implemented names. */
    private static final ImmutableList<ScalarFunction> OVERLOADS = parseOverloads("""
            - [](jsonb, int4)
            -(jsonb, text[])
            [](jsonb, text)
            date_trunc(text, interval)
            generate_series(numeric, numeric)
            generate_series(numeric, numeric, numeric)
            quote_literal(numeric)
            regexp_replace(text, text, text, int4)
            string_to_array regexp_split_to_array(text, text, text)
            substring substr(bytea, int4, int4)
            sum avg(time)
            timezone(interval, timestamptz)
            to_char(float8, text)
            to_char(interval, text)
            to_char(time, text)
            to_timestamp(text, text)
            """);

    private UnsupportedFunctions() {}

    public static boolean contains(String name, List<SqlType> argumentTypes) {
        return NAMES.contains(name)
                || (name.equals("unnest") && argumentTypes.size() > 1)
                || OVERLOADS.stream()
                        .anyMatch(overload -> overload.name().equals(name)
                                && OverloadResolver.acceptsArguments(overload, argumentTypes));
    }

    private static ImmutableList<ScalarFunction> parseOverloads(String declarations) {
        FunctionDefinitions definitions = new FunctionDefinitions(ScalarFunction.FIRST_REVISION);
        declarations.lines().forEach(declaration -> definitions.addImmutable(declaration + ": void", _ -> null));
        return definitions.build();
    }
}
