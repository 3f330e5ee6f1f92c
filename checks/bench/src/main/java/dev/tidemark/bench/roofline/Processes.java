package dev.tidemark.bench.roofline;

import org.apache.flink.streaming.api.TimeDomain;
import org.apache.flink.streaming.api.TimerService;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.ProcessFunction;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.util.OutputTag;

/** The contexts that Flink's process functions take. Each is a class inside its function. */
final class Processes {
  private Processes() {}

  static KeyedProcessFunction<Object, Object, Object>.OnTimerContext contextOf(
      KeyedProcessFunction<Object, Object, Object> function, Keyed state, Outlet out) {
    return function.new OnTimerContext() {
      @Override
      public Long timestamp() {
        return out.time;
      }

      @Override
      public TimerService timerService() {
        return state;
      }

      @Override
      public <X> void output(OutputTag<X> tag, X record) {
        out.side(tag).collect(record);
      }

      @Override
      public TimeDomain timeDomain() {
        return TimeDomain.EVENT_TIME;
      }

      @Override
      public Object getCurrentKey() {
        return state.key();
      }
    };
  }

  static KeyedCoProcessFunction<Object, Object, Object, Object>.OnTimerContext contextOf(
      KeyedCoProcessFunction<Object, Object, Object, Object> function, Keyed state, Outlet out) {
    return function.new OnTimerContext() {
      @Override
      public Long timestamp() {
        return out.time;
      }

      @Override
      public TimerService timerService() {
        return state;
      }

      @Override
      public <X> void output(OutputTag<X> tag, X record) {
        out.side(tag).collect(record);
      }

      @Override
      public TimeDomain timeDomain() {
        return TimeDomain.EVENT_TIME;
      }

      @Override
      public Object getCurrentKey() {
        return state.key();
      }
    };
  }

  static ProcessFunction<Object, Object>.Context contextOf(
      ProcessFunction<Object, Object> function, Keyed state, Outlet out) {
    return function.new Context() {
      @Override
      public Long timestamp() {
        return out.time;
      }

      @Override
      public TimerService timerService() {
        return state;
      }

      @Override
      public <X> void output(OutputTag<X> tag, X record) {
        out.side(tag).collect(record);
      }
    };
  }
}
