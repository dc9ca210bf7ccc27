package io.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.pgwire.ArrivalTimes.Arrival;
import org.junit.jupiter.api.Test;

class ArrivalTimesTest {
    private final ArrivalTimes arrivals = new ArrivalTimes();

    @Test
    void messageHasTheTimeOfItsLastByte() {
        arrivals.addArrival(10, 100, 0);
        arrivals.addArrival(10, 200, 5);
        arrivals.addArrival(10, 300, 5);

        assertThat(arrivals.findArrival(10)).isEqualTo(new Arrival(10, 100));
        assertThat(arrivals.findArrival(11)).isEqualTo(new Arrival(20, 200));
        assertThat(arrivals.findArrival(30)).isEqualTo(new Arrival(30, 300));
    }

    @Test
    void arrivalsBeyondTheLimitGetALaterTime() {
        for (int number = 1; number <= 200; number++) {
            arrivals.addArrival(1, number, 0);
        }

        assertThat(arrivals.findArrival(64)).isEqualTo(new Arrival(64, 64));
        assertThat(arrivals.findArrival(65)).isEqualTo(new Arrival(200, 200));
    }
}
